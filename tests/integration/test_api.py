"""The HTTPS API."""

import json
import stat
import subprocess
from pathlib import Path

import jsonschema
import pytest

from harness.api import ApiClient
from harness.client import Client, assert_contents, generate_data
from harness.cluster import MIB, Cluster, run_caldera
from promises.faults import get_leader_names

VOLUME = "/v1/volumes/vm"
SNAPSHOT = f"{VOLUME}/snapshots/first"


def assert_error(api: ApiClient, status: int, message: str, *request: object) -> None:
    response = api.send_request(*request)
    assert response.status == status, response.text
    assert message in json.loads(response.text)["error"]["message"]


@pytest.mark.sanitized
@pytest.mark.threaded
def test_volume_lifecycle(cluster: Cluster) -> None:
    api = ApiClient(cluster)
    api.call("POST", "/v1/volumes", name="vm", size_bytes=MIB)
    attachment = api.call("POST", f"{VOLUME}/attach", gateway="gateway-1")
    (second_client,) = cluster.run_json("volume", "attach", "vm")
    prefix, first_number, secret = attachment["uri"].rsplit("-", 2)
    second_number = second_client["uri"].split("-")[-2]
    assert (int(first_number) % 2**32, int(second_number) % 2**32) == (0, 1)
    assert second_client == attachment | {"uri": f"{prefix}-{second_number}-{secret}", "client": 1}
    data = generate_data(MIB, "first")
    Client(attachment["uri"]).write(0, data)
    api.call("POST", f"{VOLUME}/snapshots", name="first")
    Client(attachment["uri"]).write(0, generate_data(MIB, "second"))

    assert_contents(api.call("POST", f"{SNAPSHOT}/attach")["uri"], data)
    api.call("POST", f"{SNAPSHOT}/detach")
    assert_error(api, 409, "gateway-1", "POST", f"{SNAPSHOT}/rollback")
    api.call("POST", f"{VOLUME}/detach")
    api.call("POST", f"{SNAPSHOT}/rollback")
    assert_contents(cluster.attach("vm"), data)

    api.call("POST", f"{SNAPSHOT}/clone", name="clone")
    api.call("POST", "/v1/volumes/clone/rename", name="copy")
    api.call("POST", "/v1/volumes/copy/resize", size_bytes=2 * MIB)
    assert_contents(cluster.attach("copy"), data + bytes(MIB))
    api.call("PUT", "/v1/volumes/copy/limits", iops=500)
    assert api.call("GET", "/v1/volumes/copy")["limits"] == {
        "iops": 500, "bytes_per_second": 0, "burst_seconds": 1}
    api.call("PUT", "/v1/volumes/copy/limits", burst_seconds=2)
    assert api.call("GET", "/v1/volumes/copy")["limits"]["iops"] == 500
    api.call("PUT", "/v1/volume-groups/guest", volumes=["vm", "copy"])
    assert api.call("GET", "/v1/volume-groups")["items"] == cluster.run_json(
        "volume-group", "list") == [{"name": "guest", "volumes": ["copy", "vm"]}]
    assert api.call("POST", "/v1/snapshots", name="all") == {"name": "all", "volume_count": 2}
    api.call("DELETE", SNAPSHOT)
    assert api.call("GET", "/v1/snapshots")["items"] == cluster.run_json("snapshot", "list")
    assert len(api.call("GET", "/v1/snapshots?volume=vm")["items"]) == 1
    api.call("POST", f"{VOLUME}/detach")
    api.call("DELETE", VOLUME)
    assert_error(api, 404, "vm", "GET", VOLUME)

    cluster.kill_nodes("metadata-0")
    other_api = ApiClient(cluster, node_name="metadata-1")
    other_api.call("POST", "/v1/nodes/storage-3/drain")
    assert other_api.call("GET", "/v1/nodes?search=storage-3")["items"][0]["state"] != "active"
    assert_error(other_api, 409, "worker-0", "DELETE", "/v1/nodes/worker-0")


def test_usage_trash_and_protection_match_the_command_line(cluster: Cluster) -> None:
    api = ApiClient(cluster)
    data = generate_data(MIB, "first")
    Client(cluster.create_attached_volume("vm", MIB)).write(0, data)
    api.call("POST", "/v1/snapshots", name="first", volumes=["vm"], atomic=True)
    api.call("POST", f"{SNAPSHOT}/clone", name="clone")
    Client(cluster.attach("clone")).write(0, generate_data(4096, "second"))
    expected = {"exclusive_bytes": 4096, "shared_bytes": MIB - 4096, "used_bytes": 4096}
    for document in (cluster.run_json("volume", "usage", "clone")[0],
                     cluster.run_json("volume", "info", "clone"),
                     cluster.run_json("volume", "list")[0], cluster.run_json("volume", "usage")[0],
                     api.call("GET", "/v1/volumes/clone"),
                     api.call("GET", "/v1/volumes/clone/usage")["items"][0]):
        assert document.items() >= expected.items()
    cluster.run("volume", "usage", "vm")
    assert cluster.run_json("volume", "usage", "--total")["used_bytes"] == MIB + 4096
    cluster.run("snapshot", "create", "clone@second")
    assert api.call("GET", "/v1/volumes/clone/snapshots/second/diff?base=vm@first")["items"] == [
        {"offset": 0, "length": 4096, "zero": False}]
    assert len(api.call("GET", "/v1/nodes/storage-0/safe-to-stop?other_nodes=%5B%22storage-1%22%5D"
                        )["nodes"]) == 2
    api.call("GET", "/v1/nodes/storage-0/wait")

    assert_error(api, 409, "attached", "POST", f"{VOLUME}/trash")
    api.call("POST", f"{VOLUME}/detach", force=True)
    api.call("PUT", f"{VOLUME}/protection")
    assert "unprotect" in cluster.run("volume", "delete", "vm", "--yes", expected_status=1).stderr
    cluster.run("volume", "unprotect", "vm")
    cluster.run("trash", "move", "vm", "--keep", "0s", expected_status=2)
    cluster.run("trash", "move", "vm")
    entries = cluster.run_json("trash", "list")
    assert api.call("GET", "/v1/trash")["items"] == entries
    cluster.run("check")
    headers = {"Authorization": f"Bearer {api.token}", "Idempotency-Key": "restore"}
    for _ in range(2):
        path = f"/v1/trash/{entries[0]['name']}/restore"
        assert api.send_request("POST", path, "{}", headers).status == 204
    assert_contents(api.call("POST", f"{SNAPSHOT}/attach")["uri"], data)


@pytest.mark.sanitized
def test_idempotency_key_holds_across_servers_and_leaders(cluster: Cluster) -> None:
    def send_request(node_name: str, key: str, path: str, body: str) -> tuple[int, str]:
        api = ApiClient(cluster, node_name=node_name)
        response = api.send_request("POST", path, body, {"Authorization": f"Bearer {api.token}",
                                                         "Idempotency-Key": key})
        return response.status, response.text

    leaders = get_leader_names(cluster)
    other = next(name for name in cluster.get_node_names("metadata") if name not in leaders)
    creation = '{"name": "vm", "size_bytes": 1048576}'
    attach_request = ("attach", f"{VOLUME}/attach", '{"force": true}')
    assert send_request(leaders[0], "create", "/v1/volumes", creation) == (204, "")
    attachment = send_request(leaders[0], *attach_request)

    cluster.kill_nodes(*leaders)
    reordered_creation = '{"size_bytes": 1048576, "name": "vm"}'
    assert send_request(other, "create", "/v1/volumes", reordered_creation) == (204, "")
    assert send_request(other, *attach_request) == attachment
    assert_contents(json.loads(attachment[1])["uri"], bytes(MIB))
    for key, body, status, message in [
            ("new", creation, 409, "already exists"), ("k" * 129, creation, 400, "idempotency key"),
            ("create", creation.replace("vm", "other"), 409, "another request")]:
        actual_status, text = send_request(other, key, "/v1/volumes", body)
        assert actual_status == status and message in text
    assert [volume["name"] for volume in cluster.run_json("volume", "list")] == ["vm"]


def test_tokens_and_audit_log(cluster: Cluster) -> None:
    admin, reader = ApiClient(cluster), ApiClient(cluster, "read-only")
    assert json.loads(cluster.run_dev("status", "--json"))["api_url"] == admin.url
    for authorization in (None, "Bearer ", "Bearer " + admin.token[:-1], "Basic " + admin.token):
        for path in ("/v1/volumes", "/v1/metrics", "/v1/unknown"):
            response = admin.send_request(
                "GET", path, headers={"Authorization": authorization} if authorization else {})
            assert (response.status, response.headers["WWW-Authenticate"]) == (401, "Bearer")
    for path, operations in reader.call("GET", "/v1/openapi.json")["paths"].items():
        for method in operations.keys() - {"get"}:
            assert_error(reader, 403, "admin token", method.upper(), path)

    audit_log = cluster.directory / "logs/metadata-0.audit"
    audit_log.rename(audit_log.with_suffix(".rotated"))
    admin.call("POST", "/v1/volumes", name="vm", size_bytes=MIB)
    request, response = map(json.loads, audit_log.read_text().splitlines())
    assert (request["token"], request["method"], json.loads(request["body"])["name"]) == (
        "admin", "POST", "vm")
    assert (response["id"], response["status"]) == (request["id"], 204)
    assert admin.token not in audit_log.read_text()
    for path in (audit_log, *cluster.directory.glob("credentials/*.token")):
        assert stat.S_IMODE(path.stat().st_mode) == 0o600

    audit_log.unlink()
    audit_log.mkdir()
    assert_error(admin, 500, "audit log", "DELETE", VOLUME)
    curl_output = subprocess.check_output(
        ["curl", "--silent", "--fail", "--noproxy", "*", "--oauth2-bearer", reader.token,
         "--cacert", cluster.directory / "credentials/authority.crt", reader.url + VOLUME])
    assert json.loads(curl_output) == cluster.run_json("volume", "info", "vm")


@pytest.mark.sanitized
def test_invalid_requests(cluster: Cluster) -> None:
    api = ApiClient(cluster)
    for message, body in [
            ("not a JSON object", "{"), ("not a JSON object", "[]"),
            ("not a JSON object", b'{"name": "\xff"}'),
            ("not a JSON object", '{"name": ' + "[" * 8000 + "]" * 8000 + ', "size_bytes": 512}'),
            ('"size_bytes" is missing', '{"name": "vm"}'),
            ('unknown parameter "size"', '{"name": "vm", "size": 512}'),
            ("is -512", '{"name": "vm", "size_bytes": -512}'),
            ("expected a non-negative integer", '{"name": "vm", "size_bytes": 1e30}'),
            ("expected a string", '{"name": null, "size_bytes": 512}'),
            ("a/b", '{"name": "a/b", "size_bytes": 512}')]:
        assert_error(api, 400, message, "POST", "/v1/volumes", body)
    for query in ("limit=0", "limit=10001", "limit=x", "limit=%ff", "limit", "limit=1&limit=2"):
        assert_error(api, 400, "limit", "GET", f"/v1/volumes?{query}")
    assert_error(api, 400, "percent-encoding", "GET", "/v1/volumes/%f")
    assert_error(api, 400, "name", "GET", "/v1/volumes/%ff%00")
    assert_error(api, 400, "force", "POST", f"{VOLUME}/attach?force=true")
    assert_error(api, 400, "at most", "PUT", f"{VOLUME}/limits", '{"iops": 4294967296}')
    assert_error(api, 400, "interval", "GET", "/v1/top?interval_seconds=0")
    assert_error(api, 400, "role", "GET", "/v1/metrics?role=disk")
    assert_error(api, 404, "/v2/volumes", "GET", "/v2/volumes")
    assert_error(api, 413, "body", "POST", "/v1/volumes", bytes(MIB))
    assert_error(api, 431, "header", "GET", "/v1/volumes/" + "a" * 10000)
    assert api.send_request("PUT", "/v1/volumes").headers["Allow"] == "GET, POST"
    assert api.call("GET", "/v1/volumes") == {"items": [], "next": None}


def test_paging_and_schemas(cluster: Cluster) -> None:
    api = ApiClient(cluster)
    names = [f"vm-{index:04}" for index in range(2500)]
    cluster.run("volume", "create", *names, "--size", "1G")
    listed_names, after = [], ""
    while after is not None:
        page = api.call("GET", f"/v1/volumes?after={after}")
        listed_names += [volume["name"] for volume in page["items"]]
        after = page["next"]
        cluster.run("volume", "delete", page["items"][-1]["name"], "--yes")
    assert listed_names == names
    assert api.call("GET", "/v1/volumes?search=m-001&limit=3")["next"] == "vm-0012"

    document = api.call("GET", "/v1/openapi.json")
    schemas = document["components"]["schemas"]
    examples = {"SnapshotSet": api.call("POST", "/v1/snapshots", name="all"),
                "Attachment": api.call("POST", "/v1/volumes/vm-0000/attach"),
                "Activity": api.call("GET", "/v1/top?interval_seconds=1"),
                "Status": api.call("GET", "/v1/status")}
    for name in ("Node", "Snapshot", "Volume"):
        examples[f"{name}Page"] = api.call("GET", f"/v1/{name.lower()}s?limit=20")
        examples[name] = examples[f"{name}Page"]["items"][0]
    api.call("POST", "/v1/volumes/vm-0001/trash")
    examples |= {"TokenSecret": api.call("POST", "/v1/tokens", name="token"),
                 "Token": api.call("GET", "/v1/tokens")["items"][0],
                 "Job": api.call("GET", "/v1/jobs/rebalance"),
                 "TrashEntry": api.call("GET", "/v1/trash")["items"][0],
                 "Usage": api.call("GET", "/v1/usage")["items"][0],
                 "Credential": api.call("GET", "/v1/credentials")["items"][0],
                 "UsageTotal": api.call("GET", "/v1/usage/total"),
                 "Recovery": api.call("POST", "/v1/metadata/force-quorum", dry_run=True)}
    for name, example in examples.items():
        jsonschema.validate(example, schemas[name] | {"components": document["components"]})
        assert example.keys() == schemas[name]["properties"].keys(), "update assets/schemas.json"


def test_invalid_host_creates_no_credentials(scratch_directory: Path) -> None:
    result = run_caldera("credentials", "create", "node", "--dir", scratch_directory,
                         "--role=admin", "--hosts", "example.test,a b", expected_status=2)
    assert '"a b"' in result.stderr and not any(scratch_directory.iterdir())
