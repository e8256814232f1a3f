"""Clusters whose upgrade is not finalized."""

import subprocess
import time

import pytest

from harness.client import Client
from harness.cluster import BINARY, MIB, Cluster, run_caldera
from harness.known_issue import check_promise, check_promise_within, expect_failure
from harness.releases import run_release
from harness.scenarios import SMALL_CLUSTER, reconfigure_nodes, try_write
from harness.waiting import TIMEOUT_SECONDS, wait_until

pytestmark = pytest.mark.previous_release


def restart_all_nodes(cluster):
    cluster.kill_nodes(*cluster.get_node_names())
    cluster.start_all()
    return cluster


@expect_failure("release 0.1.0 stores no clients, and lets any of them write")
def test_displaced_client_stays_displaced_after_a_return_to_the_old_release(scratch_directory):
    with run_release("0.1.0", scratch_directory, **SMALL_CLUSTER) as old:
        new = restart_all_nodes(Cluster(old.directory))
        displaced_uri = new.create_attached_volume("vm", MIB)
        Client(displaced_uri).write(0, b"old")
        Client(new.attach("vm")).write(0, b"new")
        assert try_write(Client(displaced_uri), TIMEOUT_SECONDS) == "EPERM"
        restart_all_nodes(old)

        outcome = try_write(Client(displaced_uri), TIMEOUT_SECONDS)
        check_promise(outcome != "ok", "the displaced client has written")


@expect_failure("before format version 3, only the gateway knows which URIs are unused")
def test_unused_uri_survives_a_gateway_restart_and_a_later_writer(scratch_directory):
    with run_release("0.2.0", scratch_directory, **SMALL_CLUSTER) as old:
        new = restart_all_nodes(Cluster(old.directory))
        unused_uri = new.create_attached_volume("vm", MIB)
        later_uri = new.attach("vm")
        Client(later_uri).read(0, 4)
        new.restart_gateways()
        Client(later_uri).write(0, b"data")

        outcome = try_write(Client(unused_uri), TIMEOUT_SECONDS)
        check_promise(outcome == "ok", f"the unused URI got {outcome}")


@expect_failure("a gateway with TLS exits unless its certificate names its hosts")
def test_gateway_with_tls_starts_with_the_certificate_of_the_old_release(scratch_directory):
    with run_release("0.2.0", scratch_directory, **SMALL_CLUSTER) as old:
        directory = old.directory / "credentials"
        (directory / "gateway-0.pem").unlink()
        run_caldera("credentials", "create", "gateway-0", "--role", "gateway", "--dir", directory,
                    binary=old.binary)
        reconfigure_nodes(old, "gateway-0", nbd_tls="required")
        old.kill_nodes("gateway-0")

        result = subprocess.run(["timeout", "10", BINARY, "run", "gateway", "--config",
                                 old.directory / "config/gateway-0.toml"],
                                capture_output=True, text=True)
        check_promise("does not name the host" not in result.stderr, result.stderr)
        assert result.returncode == 124, result.stderr


@expect_failure("before format version 3, a flattening retains the version at which it started")
def test_waiting_flattening_retains_no_discarded_data(scratch_directory):
    with run_release("0.2.0", scratch_directory, **SMALL_CLUSTER) as old:
        new = restart_all_nodes(Cluster(old.directory))
        free_size = wait_until(lambda: new.get_status()["writable_bytes"], "space is reported")
        image_size = free_size * 6 // 10 // MIB * MIB
        Client(new.create_attached_volume("image", image_size)).write(0, b"i" * image_size)
        new.run("snapshot", "create", "image@base")
        new.run("volume", "detach", "image", "--force")
        new.run("volume", "clone", "image@base", "clone")
        wait_until(lambda: new.get_status()["writable_bytes"] < free_size / 2, "space is used")
        new.run("volume", "flatten", "clone")
        time.sleep(2)
        Client(new.attach("clone")).discard(0, image_size)
        new.run("volume", "detach", "clone", "--force")
        new.run("snapshot", "delete", "image@base", "--yes")
        new.run("volume", "delete", "image", "--yes")

        check_promise_within(15, lambda: new.get_status()["writable_bytes"] > free_size * 0.8,
                             "the discarded data is still stored")
