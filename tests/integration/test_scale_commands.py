"""Reduced sizes of the commands that docs/scale.md reports."""

import json
import subprocess

from harness.cluster import BINARY, REPOSITORY_DIRECTORY, run_caldera
from harness.load import run_bench, run_tool
from harness.waiting import TIMEOUT_SECONDS

BENCH_DIRECTORY = REPOSITORY_DIRECTORY / "bench"


def test_rack_is_repaired_and_orphans_of_a_flapping_rack_are_reclaimed(scratch_directory):
    output = scratch_directory / "figures.json"
    run_tool(BENCH_DIRECTORY / "rack-faults", "--binary", BINARY, "--directory", scratch_directory,
             "--storage-nodes=24", "--racks=8", "--workers=2", "--volumes=40", "--rate=300",
             "--orphans=300", "--down-seconds=2", "--up-seconds=1", "--idle-seconds=1",
             "--output", output)
    figures = json.loads(output.read_text())
    assert figures["lost_rack"]["degraded_chunk_count"] > 0
    assert figures["flapping_rack"]["deleted_orphan_count"] >= 300


def test_bench_continues_after_its_gateway_is_killed(cluster):
    uri = cluster.create_attached_volume("vm", "4M", "--gateway", "gateway-0")
    command = [BINARY, "bench", uri, "--preset=main", "--rate=500", "--warmup=0", "--duration=3",
               f"--reconnect={TIMEOUT_SECONDS}", "--read-back", "--yes", "--json"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE,
                          text=True) as process:
        assert "step: measurement\n" in process.stderr
        cluster.kill_nodes("gateway-0")
        cluster.start_nodes("gateway-0")
        output, errors = process.communicate(timeout=TIMEOUT_SECONDS)
    assert process.returncode == 0, errors
    assert json.loads(output)[0]["unverified_read_count"] == 0


def test_bench_state_detects_data_that_changed_between_runs(cluster):
    uris = [cluster.create_attached_volume("vm", "1M")]
    options = [f"--state={cluster.directory / 'bench.state'}", "--duration=0.2", "--read-back"]
    run_bench(uris, "--prefill", *options)
    assert run_bench(uris, *options)["unverified_read_count"] == 0
    assert "does not fit URI 2" in run_caldera("bench", *uris, *uris, *options,
                                               expected_status=2).stderr
    run_bench(uris, "--writes=1", "--duration=0.2")
    assert "never written there" in run_caldera("bench", *uris, *options, expected_status=1).stderr
