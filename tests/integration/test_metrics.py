"""The Prometheus metrics and their rules, `caldera top`, and the logs."""

import itertools
import json
import re
import shutil
import subprocess
import time
from pathlib import Path

import pytest

from harness.api import ApiClient
from harness.client import Client, expect_nbd_error
from harness.cluster import KIB, MIB, REPOSITORY_DIRECTORY, Cluster
from harness.load import repeat_in_background
from harness.waiting import wait_until

PROMETHEUS_DIRECTORY = REPOSITORY_DIRECTORY / "deploy/prometheus"
RULES = (PROMETHEUS_DIRECTORY / "rules.yml").read_text()


def test_metrics_follow_requests_and_failures(cluster: Cluster) -> None:
    api = ApiClient(cluster, "read-only")
    uri = cluster.create_attached_volume("vm", MIB, "--gateway", "gateway-0")
    old_client, client = Client(uri), Client(uri)
    for index in range(10):
        client.write(index * 8 * KIB, b"x" * 8 * KIB)
    client.read(0, 4 * KIB)
    client.discard(0, 16 * KIB)
    with expect_nbd_error("EPERM"):
        old_client.write(0, bytes(4 * KIB))

    metrics = api.get_metrics()
    for operation, request_count, byte_count, error_count in [
            ("write", 11, 80 * KIB, 1), ("read", 1, 4 * KIB, 0), ("zero", 1, 16 * KIB, 0)]:
        labels = f'node="gateway-0",role="gateway",operation="{operation}"'
        assert metrics[f"caldera_nbd_bytes_total{{{labels}}}"] == byte_count
        assert metrics[f"caldera_nbd_errors_total{{{labels}}}"] == error_count
        histogram = "caldera_nbd_request_duration_seconds"
        assert metrics[f'{histogram}_bucket{{{labels},le="+Inf"}}'] == request_count
        assert metrics[f"{histogram}_sum{{{labels}}}"] > 0
    stages = set(re.findall(r'stage_duration_seconds_count.*role="(\w+)",stage="(\w+)"',
                            "\n".join(metrics)))
    assert stages >= {("gateway", "write_queue"), ("gateway", "journal_append"),
                      ("gateway", "commit"), ("storage", "storage_append"),
                      ("storage", "log_write"), ("metadata", "raft_commit")}
    for name, node in cluster.get_nodes().items():
        series = f'caldera_rpc_messages_sent_total{{node="{name}",role="{node["role"]}"}}'
        wait_until(lambda: api.get_metrics().get(series), series)

    text = api.send_request("GET", "/v1/metrics").text
    subprocess.run(["promtool", "check", "metrics"], input=text, text=True, check=True)
    for name in re.findall(r"(?<![:\w])caldera_\w+", RULES):
        assert re.search(rf"(?m)^{name}[ {{]", text), f"a rule uses the unknown metric {name}"

    cluster.kill_nodes("storage-0")
    wait_until(lambda: api.get_metrics()['caldera_health{state="degraded"}'], "degraded")
    assert api.get_metrics()['caldera_node_up{node="storage-0",role="storage",rack="rack-0"}'] == 0
    cluster.kill_nodes(*cluster.get_node_names("metadata")[1:])
    wait_until(lambda: api.get_metrics()['caldera_health{state="unavailable"}'], "unavailable")
    assert "caldera_raw_used_bytes" not in api.get_metrics()
    metrics = api.get_metrics()
    assert metrics['caldera_node_scraped{node="gateway-0",role="gateway"}'] == 1
    assert not any(series.startswith("caldera_node_up") for series in metrics)


@pytest.mark.threaded
def test_top_ranks_volumes_and_names_a_paused_node(cluster: Cluster) -> None:
    busy, quiet, _idle = (Client(cluster.create_attached_volume(name, MIB))
                          for name in ("busy", "quiet", "idle"))
    completion_times = []

    def send_requests() -> None:
        for _ in range(5):
            busy.write(0, b"x" * 8 * KIB)
        quiet.read(0, 4 * KIB)
        completion_times.append(time.monotonic())

    def load_sample(run, interval, is_complete):
        """A volume may be absent only if the interval can have passed without its requests."""
        completion_times[:] = [time.monotonic()]
        sample = run("top", "--interval", interval, "--rows", 4)
        has_stalled = any(end - start >= interval / 2 for start, end in
                          itertools.pairwise([*completion_times, time.monotonic()]))
        assert is_complete(sample) or has_stalled, sample
        return is_complete(sample) and sample

    cluster.pause_nodes("worker-0")
    with repeat_in_background(send_requests):
        report = wait_until(
            lambda: load_sample(cluster.run_json, 3, lambda sample: len(sample["volumes"]) >= 2),
            "both volumes have requests in an interval")
        wait_until(lambda: load_sample(cluster.run, 1, lambda sample: "busy" in sample.stdout),
                   "the table lists the busy volume")

    first, second = report["volumes"]
    assert (first["name"], second["name"]) == ("busy", "quiet")
    assert first["reads"]["per_second"] == second["writes"]["per_second"] == 0
    assert first["writes"]["bytes_per_second"] == pytest.approx(
        first["writes"]["per_second"] * 8 * KIB, abs=8 * KIB)
    latencies = [max(node["reads"]["mean_ms"], node["writes"]["mean_ms"])
                 for node in report["nodes"]]
    assert len(latencies) == 4 and latencies == sorted(latencies, reverse=True)
    assert "worker-0" in report["unresponsive_nodes"]
    assert report["write_amplification"] > 1


def test_json_logs(cluster: Cluster) -> None:
    cluster.stop_all()
    for name, node in cluster.get_nodes().items():
        cluster.set_config_value(name, "log_format", "json")
        cluster.set_config_value(name, "log_level", "debug")
        Path(node["log_file"]).unlink()
    cluster.start_all()
    Client(cluster.create_attached_volume("vm", MIB))

    records = [json.loads(line) for log in cluster.read_logs().values()
               for line in log.splitlines()]
    assert all(record.keys() >= {"time", "level", "event"} for record in records)
    assert {record["name"] for record in records if record["event"] == "volume opened"} == {"vm"}


def test_promtool_accepts_configuration_and_rules(scratch_directory: Path) -> None:
    shutil.copytree(PROMETHEUS_DIRECTORY, scratch_directory, dirs_exist_ok=True)
    for name in ("read-only.token", "authority.crt"):
        (scratch_directory / name).touch()
    for arguments in (["check", "config", "prometheus.yml"], ["test", "rules", "rules_test.yml"]):
        subprocess.run(["promtool", *arguments], cwd=scratch_directory, check=True)


def test_each_alert_has_a_runbook_entry() -> None:
    manual = (REPOSITORY_DIRECTORY / "docs/runbooks.md").read_text()
    alerts = re.findall(r"alert: (\w+)", RULES)
    assert re.findall(r"(?m)^## (Caldera\w+)$", manual) == alerts
    assert re.findall(r"runbook: docs/runbooks.md#(\w+)", RULES) == list(map(str.lower, alerts))
