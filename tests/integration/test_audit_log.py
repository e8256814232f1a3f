"""The audit log of the command line, and after a failed write."""

import json

from harness.api import ApiClient
from harness.cluster import MIB
from harness.scenarios import SMALL_CLUSTER


def test_commands_are_recorded_before_they_change_anything(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    paths = [cluster.directory / f"logs/{name}.audit"
             for name in cluster.get_node_names("metadata")]
    names = [f"vm-{index:020}" for index in range(1000)]
    changes = [["volume", "create", "vm", "--size", "1M"], ["snapshot", "create", "vm@first"],
               ["volume", "attach", "vm"], ["volume", "detach", "vm"], ["rebalance", "start"],
               ["schedule", "set", "daily", "--keep", "1"],
               ["cluster", "finalize-upgrade", "--yes"],
               ["volume", "create", "--size", "1M", *names]]
    for arguments in [*changes, ["volume", "list"], ["status"]]:
        cluster.run(*arguments)

    records = {record["id"]: record for path in paths if path.exists()
               for record in map(json.loads, path.read_text().splitlines())}
    # --config and --timeout come first.
    assert sorted(record["arguments"][4:6] for record in records.values()) == sorted(
        arguments[:2] for arguments in changes)
    assert sum(record["omitted_argument_count"] > 0 for record in records.values()) == 1

    for path in paths:
        path.unlink(missing_ok=True)
        path.mkdir()
    assert "audit log" in cluster.run("volume", "delete", "vm", "--yes", expected_status=1).stderr
    cluster.run("volume", "info", "vm")


def test_audit_record_after_a_short_write_is_valid(cluster):
    cluster.run("volume", "create", "vm", "--size", MIB)
    audit_path = cluster.directory / "audit.log"
    cluster.set_config_value("metadata-0", "api_audit_log", str(audit_path))
    cluster.kill_nodes("metadata-0")
    audit_path.write_text('{"time":"2')  # What a full file system leaves.
    cluster.start_nodes("metadata-0")
    cluster.run("node", "wait", "metadata-0")

    ApiClient(cluster).call("DELETE", "/v1/volumes/vm")

    line = next(line for line in audit_path.read_text().splitlines() if "/v1/volumes/vm" in line)
    assert line.count('{"time"') == 1, f"the record is {line}"
    assert json.loads(line)["target"] == "/v1/volumes/vm"
