"""NBD and API clients keep their promises under faults, and the checker rejects false records."""

import time

from harness.gateway_group import run_gateway_group
from harness.request_history import (CORRUPT_VALUE, WINDOW_CELL_COUNT, ZERO_VALUE, Difference,
                                     History, Request, Snapshot, Timeline, find_violations)
from harness.request_recorder import record_load
from promises import faults

FAULT_SECONDS = 1  # It exceeds the read lease.
SPLIT_CELL = WINDOW_CELL_COUNT // 2 + 1  # It shares its block with the next cell.


def list_broken_promises(history):
    return {violation.partition(":")[0] for violation in find_violations(history)}


def find_overwritten_cells(history):
    """Yields a read, one of its cells, and a write that the returned value had replaced."""
    for timeline in history.timelines:
        writes = {write.value: write for write in timeline.requests if write.kind == "write"}
        for read in timeline.requests:
            for index, value in read.values.items():
                if value in writes and writes[value].end_time < read.start_time:
                    yield from ((read, index, earlier) for earlier in writes.values()
                                if earlier.outcome == writes[value].outcome == "ok"
                                and index in earlier.cells
                                and earlier.end_time < writes[value].start_time)


def test_recorded_load_keeps_the_promises(start_cluster):
    cluster = start_cluster(metadata_nodes=3, gateways=2, gateway_threads=1, workers=1)
    gateways = cluster.get_node_names("gateway")
    cut_nodes = faults.partition_nodes if faults.CAN_PARTITION else faults.pause_nodes
    with run_gateway_group(cluster), record_load(cluster, 2, gateways) as history:
        for fault, names in [(faults.kill_nodes, ["gateway-0"]),
                             (faults.pause_nodes, ["storage-0", "storage-1", "storage-2"]),
                             (faults.kill_nodes, faults.get_leader_names(cluster)[:1]),
                             (cut_nodes, ["gateway-1"]),
                             (faults.erase_disks, ["storage-3", "storage-4", "storage-5"]),
                             (faults.pause_nodes, ["gateway-0", "metadata-1"])]:
            time.sleep(FAULT_SECONDS)
            with fault(cluster, names):
                time.sleep(FAULT_SECONDS)

    assert find_violations(history) == []

    read, index, overwritten = next(find_overwritten_cells(history))
    read.values = dict(read.values)  # A snapshot's reading is the same object.
    read.values[index] = overwritten.value
    assert "C3" in list_broken_promises(history)


def make_write(value, start_time, end_time, outcome="ok", **fields):
    return Request("write" if value else "zero", range(SPLIT_CELL, SPLIT_CELL + 2), start_time,
                   end_time, outcome, value, **fields)


def make_read(start_time, end_time, *values, kind="read"):
    return Request(kind, range(SPLIT_CELL, SPLIT_CELL + len(values)), start_time, end_time, "ok",
                   values=dict(enumerate(values, SPLIT_CELL)))


def test_checker_separates_false_reads_from_the_nearest_correct_ones():
    for promise, requests, correct_values, false_values in [
            ("C3", [make_write(1, 0, 1), make_write(2, 2, 3)], [2], [1]),
            ("C3", [make_write(1, 0, 1), make_write(ZERO_VALUE, 2, 3)], [ZERO_VALUE], [1]),
            ("C3", [make_write(ZERO_VALUE, 0, 1), make_write(1, 2, 3)], [1], [ZERO_VALUE]),
            ("C3", [make_write(1, 0, 20), make_write(2, 0, 20), make_read(1, 2, 1),
                    make_read(3, 4, 2)], [2], [1]),
            ("C4", [make_write(1, 0, 1, "lost"), make_write(2, 2, 3)], [2], [1]),
            ("C6", [make_write(1, 0, 1, "EPERM", is_fenced=True)], [ZERO_VALUE], [1]),
            ("C6", [make_write(1, 0, 20), make_write(2, 12, 13)], [1], [2]),
            ("C6", [make_write(1, 0, 1)], [1], [CORRUPT_VALUE]),
            ("B2", [make_write(1, 0, 20), make_write(2, 0, 20)], [2, 2], [1, 2])]:
        for values, expected in ((correct_values, set()), (false_values, {promise})):
            timeline = Timeline("vm", requests=[*requests, make_read(10, 11, *values)])
            assert list_broken_promises(History([timeline])) == expected, (requests, values)


def test_only_a_snapshot_may_return_a_write_before_a_read_that_lacks_it():
    for kind, expected in (("snapshot", set()), ("read", {"C3"})):
        requests = [make_write(1, 0, 1), make_write(2, 2, 9), make_read(3, 4, 2, kind=kind),
                    make_read(5, 6, 1)]
        assert list_broken_promises(History([Timeline("vm", requests=requests)])) == expected


def test_checker_rejects_other_false_records():
    base, target = Snapshot("vm@base", 0, [{0: 1}]), Snapshot("vm@target", 0, [{0: 2}])
    for promise, history in {
            "C3": History([Timeline("clone", {SPLIT_CELL: 1}, [make_read(0, 1, ZERO_VALUE)])]),
            "C6": History([Timeline("vm", requests=[make_read(0, 1, 1, kind="snapshot"),
                                                    make_write(1, 2, 3)])]),
            "C5": History([Timeline("vm", requests=[make_write(1, 0, 1, is_fenced=True)])]),
            "C12": History([Timeline("vm", requests=[make_write(1, 0, 1, "EIO")])]),
            "C7": History(snapshots=[Snapshot("vm@base", 0, [{0: 1}, {0: 2}])]),
            "K10": History(differences=[Difference(base, target, [range(4096, 8192)])]),
            "V2": History(sizes=[("vm", 512, 1024)]),
            "O19": History(responses={"key": [(204, ""), (404, "")]})}.items():
        assert list_broken_promises(history) == {promise}
