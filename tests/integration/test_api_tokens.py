"""The tokens that the cluster issues."""

import json
import re

import pytest

from harness.api import ApiClient
from harness.cluster import MIB, Cluster
from harness.scenarios import SMALL_CLUSTER
from harness.waiting import wait_until


@pytest.fixture
def cluster(start_cluster) -> Cluster:
    return start_cluster(**SMALL_CLUSTER)


def create_client(cluster: Cluster, name: str, *options: str) -> ApiClient:
    api = ApiClient(cluster)
    api.token = cluster.run("token", "create", name, *options).stdout.strip()
    return api


def get_status(api: ApiClient, method: str, path: str, **parameters: object) -> int:
    return api.send_request(method, path, json.dumps(parameters) if parameters else None).status


def test_token_with_a_prefix_reaches_only_its_volumes(cluster: Cluster) -> None:
    cluster.run("volume", "create", "other", "--size", MIB)
    cluster.run("snapshot", "create", "other@other")
    api = create_client(cluster, "tenant", "--prefix", "a-")
    api.call("POST", "/v1/volumes", name="a-1", size_bytes=MIB)
    api.call("POST", "/v1/snapshots", name="first", volumes=["a-1"])
    api.call("POST", "/v1/volumes/a-1/snapshots/first/clone", name="a-2")
    initial_volumes = [(item["id"], item["name"]) for item in cluster.run_json("volume", "list")]

    assert [item["name"] for item in api.call("GET", "/v1/volumes")["items"]] == ["a-1", "a-2"]
    assert not api.call("GET", "/v1/jobs/flatten:a-2")["running"]
    allowed_requests = set()
    for path, operations in api.call("GET", "/v1/openapi.json")["paths"].items():
        for method in map(str.upper, operations):
            response = api.send_request(method, re.sub(r"{\w+}", "other", path))
            if response.status != 403 and "is missing" not in response.text:
                allowed_requests.add(f"{method} {path}")
    assert allowed_requests == {"GET /v1/status", "GET /v1/volumes", "GET /v1/openapi.json"}
    for path, parameters in [
            ("volumes", {"name": "b", "size_bytes": MIB}),
            ("volumes", {"name": "a-3", "size_bytes": MIB, "shard_of": "other"}),
            ("volumes/a-1/rename", {"name": "b"}), ("volumes/other/rename", {"name": "a-3"}),
            ("volumes/a-1/clone", {"name": "b"}), ("volumes/other/clone", {"name": "a-3"}),
            ("volumes/a-1/snapshots/first/clone", {"name": "b"}),
            ("volumes/other/snapshots/other/clone", {"name": "a-3"}),
            ("volumes/other/resize", {"size_bytes": 2 * MIB}),
            ("volumes/other/handover", {"client": 0}), ("volumes/other/snapshots", {"name": "a-"}),
            ("snapshots", {"name": "a-"}),
            ("snapshots", {"name": "a-", "volumes": ["a-1", "other"]})]:
        assert get_status(api, "POST", f"/v1/{path}", **parameters) == 403, (path, parameters)
    for path in ("snapshots?volume=other", "jobs/flatten:other",
                 "volumes/a-1/snapshots/first/diff?base=other@other"):
        assert get_status(api, "GET", f"/v1/{path}") == 403
    assert get_status(api, "GET", "/v1/volumes?token_prefix=") == 400
    assert [(item["id"], item["name"]) for item in cluster.run_json("volume", "list")
            ] == initial_volumes
    assert len(cluster.run_json("snapshot", "list")) == 2


@pytest.mark.sanitized
def test_token_ends_at_its_revocation_or_expiry(cluster: Cluster) -> None:
    admin = ApiClient(cluster)
    writer = create_client(cluster, "writer")
    reader = create_client(cluster, "reader", "--read-only")
    brief = create_client(cluster, "brief", "--lifetime", "1s")
    assert get_status(reader, "POST", "/v1/volumes", name="vm", size_bytes=MIB) == 403
    assert get_status(writer, "POST", "/v1/volumes", name="vm", size_bytes=MIB) == 204
    assert get_status(writer, "POST", "/v1/tokens", name="successor") == 403
    for parameters, status in [({"name": "writer"}, 409), ({"name": "admin"}, 400),
                               ({"name": "new", "volume_prefix": ""}, 400),
                               ({"name": "new", "lifetime_seconds": 0}, 400)]:
        assert get_status(admin, "POST", "/v1/tokens", **parameters) == status
    assert admin.send_request("POST", "/v1/tokens", '{"name": "new"}', {
        "Authorization": f"Bearer {admin.token}", "Idempotency-Key": "key"}).status == 400

    wait_until(lambda: get_status(brief, "GET", "/v1/volumes") == 401, "the token expires")
    ApiClient(cluster, node_name="metadata-1").call("DELETE", "/v1/tokens/writer")
    assert get_status(writer, "GET", "/v1/volumes") == 401
    cluster.run("token", "revoke", "writer", expected_status=1)
    brief.token = admin.call("POST", "/v1/tokens", name="brief")["secret"]
    metadata_nodes = cluster.get_node_names("metadata")
    cluster.kill_nodes(*metadata_nodes)
    cluster.start_nodes(*metadata_nodes)
    cluster.run("node", "wait", *metadata_nodes)

    assert [get_status(api, "GET", "/v1/volumes") for api in (brief, reader, writer)
            ] == [200, 200, 401]
    tokens = cluster.run_json("token", "list")
    assert admin.call("GET", "/v1/tokens")["items"] == tokens
    assert [(token["name"], token["read_only"]) for token in tokens
            ] == [("brief", False), ("reader", True)]
    audit_text = "".join(path.read_text() for path in cluster.directory.glob("logs/*.audit"))
    assert '"token":"writer"' in audit_text and "caldera_" not in audit_text


def test_each_prefix_has_its_own_idempotency_keys(cluster: Cluster) -> None:
    def create_volume(api: ApiClient, name: str) -> int:
        headers = {"Authorization": f"Bearer {api.token}", "Idempotency-Key": "request-1"}
        body = json.dumps({"name": name, "size_bytes": MIB})
        return api.send_request("POST", "/v1/volumes", body, headers).status

    first = create_client(cluster, "first", "--prefix", "a-")
    assert create_volume(first, "a-1") == 204
    assert create_volume(create_client(cluster, "second", "--prefix", "b-"), "b-1") == 204
    assert create_volume(ApiClient(cluster), "other") == 204

    assert create_volume(create_client(cluster, "successor", "--prefix", "a-"), "a-1") == 204
    assert create_volume(first, "a-2") == 409
