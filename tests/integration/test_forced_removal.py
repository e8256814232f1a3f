"""A forced removal that is refused changes nothing."""

from harness.waiting import wait_until
from test_drain_guards import (NEW_NAMES, OLD_NAMES, get_refusal, start_storage_nodes, swap_disks,
                               write_without_new_nodes)


def test_refused_forced_removal_retires_no_node(start_cluster):
    cluster = start_storage_nodes(start_cluster, 15)
    write_without_new_nodes(cluster)
    swap_disks(cluster, NEW_NAMES)
    cluster.run("node", "drain", *OLD_NAMES)
    wait_until(lambda: not any(drain["fragment_count"]
                               for drain in cluster.run_json("node", "drain-status")),
               "all fragments have moved")
    cluster.kill_nodes(*OLD_NAMES)
    wait_until(lambda: {node["name"] for node in cluster.run_json("node", "list")
                        if not node["up"]} >= set(OLD_NAMES), "the draining nodes are down")

    for name, reason in (("storage-4", "may hold fragments"), ("worker-0", "is running")):
        refusal = get_refusal(cluster, "node", "remove", *OLD_NAMES, name, "--force")
        assert f"'{name}' {reason}" in refusal
        states = {drain["state"] for drain in cluster.run_json("node", "drain-status")}
        assert states == {"draining"}
    cluster.run("node", "remove", *OLD_NAMES, "--force")
    assert cluster.run_json("node", "drain-status") == []


def test_drain_ends_after_a_forced_removal_on_the_same_host(start_cluster):
    name = "storage-15"
    cluster = start_storage_nodes(start_cluster, 16)
    hosts = {node["name"]: node["host"] for node in cluster.run_json("node", "list")}
    cluster.run("node", "drain", name, "--wait")
    cluster.kill_nodes(name)
    cluster.run("node", "remove", name)
    write_without_new_nodes(cluster)
    swap_disks(cluster, NEW_NAMES)
    cluster.run("node", "drain", *OLD_NAMES)
    wait_until(lambda: not any(drain["fragment_count"]
                               for drain in cluster.run_json("node", "drain-status")),
               "all fragments have moved")
    # A worker would replace the discarded sources with copies, so `name` would not be empty.
    cluster.kill_nodes(*OLD_NAMES, "worker-0")
    cluster.run("node", "remove", *OLD_NAMES, "--force")
    (cluster.directory / name / "disk").unlink()
    cluster.set_config_value(name, "host", hosts["storage-0"])
    cluster.start_nodes(name)
    wait_until(lambda: cluster.get_status()["usable_host_count"] == 12, f"{name} has joined")

    cluster.run("node", "drain", name, "--wait", "--timeout", 120)
    cluster.kill_nodes(name)
    cluster.run("node", "remove", name)
    assert name not in {node["name"] for node in cluster.run_json("node", "list")}
