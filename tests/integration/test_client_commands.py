"""The commands and API requests that list, designate and revoke the clients of an attachment."""

import json
import socket
from collections.abc import Callable

import nbd
import pytest

from harness.api import ApiClient
from harness.client import Client, expect_nbd_error
from harness.cluster import MIB, Cluster
from harness.load import run_bench
from harness.scenarios import SMALL_CLUSTER
from harness.waiting import wait_until
from test_attachments import assert_revoked


@pytest.fixture
def cluster(start_cluster: Callable[..., Cluster]) -> Cluster:
    cluster = start_cluster(**SMALL_CLUSTER)
    cluster.run("volume", "create", "vm", "--size", MIB)
    return cluster


def connect_owner(cluster: Cluster) -> tuple[Client, str]:
    uri = cluster.attach("vm")
    owner = Client(uri)
    owner.write(0, b"owner")
    return owner, uri


def get_states(cluster: Cluster) -> dict[int, set[str]]:
    return {client: {key for key, value in info.items() if value is True}
            for client, info in cluster.get_clients("vm").items()}


def begin_waiting_write(cluster: Cluster, data: bytes) -> tuple[Client, int]:
    (attachment,) = cluster.run_json("volume", "attach", "vm")
    waiter = Client(attachment["uri"])
    cookie = waiter.begin_write(0, data)
    wait_until(lambda: get_states(cluster)[attachment["client"]] == {"is_waiting"}, "it waits")
    return waiter, cookie


def get_error(cluster: Cluster, command: str, expected_status: int = 1) -> str:
    return cluster.run(*command.split(), expected_status=expected_status).stderr


def test_attach_names_the_client_and_the_owner(cluster: Cluster) -> None:
    assert cluster.get_clients("vm") == {}
    result = cluster.run("volume", "attach", "vm", "--json")
    (first,) = json.loads(result.stdout)
    assert (first["client"], first["owner"], result.stderr) == (0, None, "")
    owner = Client(first["uri"])
    owner.write(0, b"owner")

    result = cluster.run("volume", "attach", "vm", "--json")
    (second,) = json.loads(result.stdout)
    assert (second["client"], second["owner"]) == (1, 0)
    for text in ("Client 0 is the owner", "--read-only", "volume handover vm --client 1"):
        assert text in result.stderr
    assert cluster.run("volume", "attach", "vm", "--read-only").stderr == ""

    host = socket.gethostname()
    assert get_states(cluster) == {0: {"is_owner"}, 1: set(), 2: {"is_read_only"}}
    assert {info["host"] for info in cluster.get_clients("vm").values()} == {host}
    text = cluster.run("volume", "info", "vm").stdout
    lines = [" ".join(line.split()) for line in text.splitlines()]
    assert {f"Owner: client 0 on {host}", f"Client 0: {host}, owner", f"Client 1: {host}",
            f"Client 2: {host}, read-only"} <= set(lines)


@pytest.mark.parametrize("options", [(), ("--shared",)], ids=["exclusive", "shared"])
def test_read_only_client_cannot_write_or_disturb_the_writer(cluster: Cluster,
                                                             options: tuple[str, ...]) -> None:
    writer = Client(cluster.attach("vm", *options))
    writer.write(0, b"first")
    uri = cluster.attach("vm", "--read-only")
    reader = Client(uri)

    assert reader.handle.is_read_only()
    for modify in (lambda: reader.write(0, b"wrong"), lambda: reader.discard(0, MIB),
                   lambda: reader.write_zeroes(0, MIB)):
        with expect_nbd_error("EPERM"):
            modify()
    assert reader.read(0, 5) == b"first"
    writer.write(0, b"later")
    assert reader.read(0, 5) == b"later"
    cluster.restart_gateways()
    cluster.run("node", "wait", "gateway-0")
    with expect_nbd_error("EPERM"):
        Client(uri).write(0, b"wrong")


def test_handover_completes_the_waiting_write_and_fences_the_owner(cluster: Cluster) -> None:
    owner, _ = connect_owner(cluster)
    waiter, cookie = begin_waiting_write(cluster, b"newer")
    assert owner.read(0, 5) == b"owner"

    assert cluster.run_json("volume", "handover", "vm", "--client", 1) == [{"name": "vm"}]

    waiter.wait_for_reply(cookie)
    with expect_nbd_error("EPERM"):
        owner.write(0, b"stale")
    assert owner.read(0, 5) == b"newer"
    assert get_states(cluster) == {0: {"is_fenced"}, 1: {"is_owner"}}

    cluster.run("volume", "handover", "vm", "--client", 0)
    owner.write(0, b"again")
    with expect_nbd_error("EPERM"):
        waiter.write(0, b"stale")
    assert waiter.read(0, 5) == b"again"


def test_revocation_affects_only_one_client(cluster: Cluster) -> None:
    owner, owner_uri = connect_owner(cluster)
    reader_uri = cluster.attach("vm", "--read-only")
    reader = Client(reader_uri)
    assert reader.read(0, 5) == b"owner"

    cluster.run("volume", "detach", "vm", "--client", 1)
    assert_revoked(reader, reader_uri)
    owner.write(0, b"later")

    waiter, cookie = begin_waiting_write(cluster, b"newer")
    assert "is the owner" in get_error(cluster, "volume detach vm --client 0")
    assert owner.read(0, 5) == b"later"
    cluster.run("volume", "detach", "vm", "--client", 0, "--force")
    waiter.wait_for_reply(cookie)
    assert_revoked(owner, owner_uri)
    assert waiter.read(0, 5) == b"newer"
    assert get_states(cluster) == {2: {"is_owner"}}

    waiter.disconnect()
    cluster.run("volume", "detach", "vm", "--client", 2)
    assert cluster.run_json("volume", "info", "vm")["gateway"] is None


def test_snapshot_client_is_revoked(cluster: Cluster) -> None:
    cluster.run("snapshot", "create", "vm@s")
    uris = [cluster.attach("vm@s") for _ in range(2)]
    clients = [Client(uri) for uri in uris]

    cluster.run("snapshot", "detach", "vm@s", "--client", 0)

    assert_revoked(clients[0], uris[0])
    assert clients[1].read(0, 4) == bytes(4)
    (snapshot,) = cluster.run_json("snapshot", "list")
    assert [(info["client"], info["is_read_only"]) for info in snapshot["clients"]] == [(1, True)]
    assert "no client 0" in get_error(cluster, "snapshot detach vm@s --client 0")
    cluster.run("snapshot", "detach", "vm@s", "--client", 1)
    cluster.run("snapshot", "delete", "vm@s", "--yes")


def test_detach_needs_force_while_the_owner_is_silent(cluster: Cluster) -> None:
    cluster.create_attached_volume("unused", MIB)
    owner, _ = connect_owner(cluster)
    cluster.kill_nodes("gateway-0")
    wait_until(lambda: cluster.get_status()["health"] != "ok", "the gateway is down")
    del owner

    error = get_error(cluster, "volume detach unused vm")

    assert f"client 0 on {socket.gethostname()} is the owner of 'vm'" in error
    assert all(volume["gateway"] for volume in cluster.run_json("volume", "list"))
    cluster.run("volume", "detach", "unused", "vm", "--force")


def test_load_generator_releases_the_volume(cluster: Cluster) -> None:
    for uri in [cluster.attach("vm") for _ in range(2)] * 2:
        run_bench([uri], "--writes=1", "--duration=0.2")
        wait_until(lambda: get_states(cluster) == {0: set(), 1: set()}, "the lock is free")


def test_invalid_commands_change_nothing(cluster: Cluster) -> None:
    owner, _ = connect_owner(cluster)
    cluster.attach("vm", "--read-only")
    cluster.create_attached_volume("shared", MIB, "--shared")
    cluster.run("volume", "create", "detached", "--size", MIB)

    for command, expected_status, expected_text in [
            ("volume handover vm", 2, "--client"),
            ("volume handover vm --client x", 2, "--client"),
            ("volume handover vm --client -1", 2, "--client"),
            ("volume handover vm --client 4294967296", 2, "--client"),
            ("volume handover vm@s --client 0", 2, "vm@s"),
            ("volume handover vm --client 7", 1, "no client 7"),
            ("volume handover vm --client 1", 1, "read-only"),
            ("volume handover shared --client 0", 1, "attached as shared"),
            ("volume handover detached --client 0", 1, "no client 0"),
            ("volume handover missing --client 0", 1, "does not exist"),
            ("volume detach vm --client 7 --force", 1, "no client 7"),
            ("volume detach vm --client 4294967296 --force", 2, "--client"),
            ("volume detach vm shared --client 0 --force", 2, "one name"),
            ("volume detach missing --client 0", 1, "does not exist"),
            ("snapshot detach vm@missing --client 0", 1, "does not exist"),
            ("snapshot detach vm@a vm@b --client 0", 2, "one name"),
            ("volume attach vm --read-only --shared", 1, "not shared")]:
        assert expected_text in get_error(cluster, command, expected_status), command

    assert get_states(cluster) == {0: {"is_owner"}, 1: {"is_read_only"}}
    owner.write(0, b"later")


def test_api_hands_over_and_revokes(cluster: Cluster) -> None:
    api = ApiClient(cluster)
    owner, _ = connect_owner(cluster)
    second = api.call("POST", "/v1/volumes/vm/attach", host="destination")
    assert (second["client"], second["owner"]) == (1, 0)
    reader = api.call("POST", "/v1/volumes/vm/attach", read_only=True)
    assert Client(reader["uri"]).handle.is_read_only()
    clients = api.call("GET", "/v1/volumes/vm")["clients"]
    assert [info["host"] for info in clients] == [socket.gethostname(), "destination", None]

    for action, parameters, expected_status in [
            ("handover", {}, 400), ("handover", {"client": "1"}, 400),
            ("handover", {"client": -1}, 400), ("handover", {"client": 2**32 + 1}, 404),
            ("handover", {"client": 2}, 409), ("detach", {}, 409), ("detach", {"client": 0}, 409),
            ("detach", {"client": None, "force": True}, 400), ("detach", {"client": 7}, 404),
            ("attach", {"host": "h" * 256}, 400), ("attach", {"host": "a\x1b[2J"}, 400)]:
        response = api.send_request("POST", f"/v1/volumes/vm/{action}", json.dumps(parameters))
        assert response.status == expected_status, (action, parameters, response.text)
    assert api.call("GET", "/v1/volumes/vm")["clients"] == clients

    api.call("POST", "/v1/volumes/vm/handover", client=1)
    with expect_nbd_error("EPERM"):
        owner.write(0, b"stale")
    api.call("POST", "/v1/volumes/vm/detach", client=0)
    api.call("POST", "/v1/volumes/vm/detach", client=1, force=True)
    assert list(cluster.get_clients("vm")) == [2]

    cluster.run("snapshot", "create", "vm@s")
    snapshot = api.call("POST", "/v1/volumes/vm/snapshots/s/attach")
    api.call("POST", "/v1/volumes/vm/snapshots/s/detach", client=snapshot["client"])
    with pytest.raises(nbd.Error):
        Client(snapshot["uri"])


def test_repeated_api_requests_take_effect_once(cluster: Cluster) -> None:
    api = ApiClient(cluster)
    for _ in range(3):
        cluster.attach("vm")

    def send_request(action: str, client: int) -> int:
        headers = {"Authorization": f"Bearer {api.token}", "Idempotency-Key": action}
        return api.send_request("POST", f"/v1/volumes/vm/{action}", json.dumps({"client": client}),
                                headers).status

    assert (send_request("handover", 0), send_request("detach", 2)) == (204, 204)
    cluster.run("volume", "handover", "vm", "--client", 1)
    assert (send_request("handover", 0), send_request("detach", 2)) == (204, 204)
    assert [client for client, info in cluster.get_clients("vm").items() if info["is_owner"]] == [1]
