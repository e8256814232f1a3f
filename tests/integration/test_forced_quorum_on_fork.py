"""`force-quorum` while three disks from before `rebalance --replicas 7` have elected a leader."""

import contextlib
import json
import shutil
import time
import tomllib

import pytest

from harness.client import Client
from harness.cluster import MIB
from harness.firewall import CAN_PARTITION, drop_matching_packets
from harness.metadata_node import run_extra_metadata_node
from harness.scenarios import SMALL_CLUSTER, get_outcome
from harness.waiting import wait_until

pytestmark = pytest.mark.skipif(not CAN_PARTITION, reason="nft needs root")

OLD_NAMES = [f"metadata-{index}" for index in range(3)]
NEW_NAMES = [f"metadata-{index}" for index in range(3, 7)]


def add_metadata_addresses(path, hosts):
    config = tomllib.loads(path.read_text())
    config["metadata_addresses"] += [f"{host}:7400" for host in hosts]
    path.write_text("".join(f"{key} = {json.dumps(value)}\n" for key, value in config.items()))


def test_forced_quorum_keeps_the_running_majority(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    old_hosts = [cluster.get_nodes()[name]["host"] for name in OLD_NAMES]
    new_hosts = [f"{old_hosts[-1].rpartition('.')[0]}.{100 + index}" for index in range(4)]
    client = Client(cluster.create_attached_volume("vm", MIB))
    client.write(0, b"a" * MIB)
    cluster.pause_nodes(*OLD_NAMES)
    for name in OLD_NAMES:
        shutil.copy(cluster.directory / name / "disk", cluster.directory / name / "copy")
    cluster.resume_nodes(*OLD_NAMES)
    with contextlib.ExitStack() as stack:
        for index, name in enumerate(NEW_NAMES):
            stack.enter_context(run_extra_metadata_node(cluster, name, index))
        wait_until(lambda: len(cluster.run_json("metadata", "list")) == 7, "the nodes register")
        cluster.run("metadata", "rebalance", "--replicas", 7, "--wait")
        add_metadata_addresses(cluster.directory / "client.toml", new_hosts)
        client.write(0, b"b" * MIB)
        time.sleep(2)  # The witnesses store the positions of the grown groups.

        first, second = ", ".join(old_hosts), ", ".join(new_hosts)
        with drop_matching_packets(f"ip saddr {{ {first} }} ip daddr {{ {second} }}",
                                   f"ip saddr {{ {second} }} ip daddr {{ {first} }}"):
            names = cluster.get_node_names()
            cluster.kill_nodes(*names)  # A power loss that spares the new nodes.
            for name in OLD_NAMES:
                (cluster.directory / name / "copy").replace(cluster.directory / name / "disk")
            cluster.start_nodes(*names)
            time.sleep(8)  # The old disks elect their leaders.
            cluster.run("metadata", "force-quorum", "--yes", "--timeout", 60, expected_status=None)
        cluster.run("node", "wait", *names, "--timeout", 30, expected_status=None)

        result = cluster.run("volume", "attach", "vm", "--force", "--timeout", 30,
                             expected_status=None)
        assert result.returncode == 0, f"the attach fails: {result.stderr}"
        client = Client(result.stdout.strip())
        cookie, data = client.begin_read(0, MIB)
        outcome = get_outcome(client, cookie, 30)
        assert outcome == "ok" and data == b"b" * MIB, (
            f"the read ends with {outcome}, and returns {bytes(data[:8])}")
