"""The audit log after a failed write."""

import json

from harness.api import ApiClient
from harness.cluster import MIB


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
