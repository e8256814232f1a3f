"""Each rule of the checker rejects a bad history, and accepts the nearest correct one."""

import errno
import itertools
import math
import random

import pytest

from promises.checker import Rule, check_history
from promises.fields import CORRUPT, ZERO, decode_fields, encode_fields
from promises.history import (SUCCEEDED, UNKNOWN, Connection, Difference, History, Interval,
                              Request, Snapshot, VolumeHistory)
from promises.nbd_client import Command
from promises.register import Access, find_conflict

BLOCK = range(4)
FORCED_ATTACH = Interval(10, 11)


def make_write(value, start_time, end_time, outcome=SUCCEEDED, fields=BLOCK):
    command = Command.TRIM if value == ZERO else Command.WRITE
    return Request(command, fields, (value,) * len(fields), start_time, end_time, outcome)


def make_read(values, start_time, end_time, outcome=SUCCEEDED):
    values = values if isinstance(values, tuple) else (values,) * len(BLOCK)
    return Request(Command.READ, range(len(values)), values, start_time, end_time, outcome)


def make_connection(*requests, attachment_index=0, time=0, refusal=None):
    return Connection(attachment_index, Interval(time, time), refusal, list(requests))


def get_violated_rules(*connections, forced_attaches=(), snapshots=(), outages=(), shortages=(),
                       is_shared=False):
    volume = VolumeHistory(list(connections), list(forced_attaches), list(snapshots), is_shared)
    history = History({"v": volume}, list(outages), list(shortages))
    return {violation.rule for violation in check_history(history)}


W1, W2 = make_write(1, 1, 2), make_write(2, 3, 4)
SLOW_W1, SLOW_W2 = make_write(1, 1, 20), make_write(2, 3, 20)
SINGLE_CONNECTION_CASES = {
    "unwritten block": ([make_read(ZERO, 1, 2)], None),
    "last write": ([W1, W2, make_read(2, 5, 6)], None),
    "lost write": ([W1, W2, make_read(1, 5, 6)], Rule.LINEARIZABLE_BLOCK),
    "lost first write": ([W1, make_read(ZERO, 5, 6)], Rule.LINEARIZABLE_BLOCK),
    "future write": ([make_read(2, 1, 2), W2], Rule.LINEARIZABLE_BLOCK),
    "old then new": ([W1, SLOW_W2, make_read(1, 5, 6), make_read(2, 7, 8)], None),
    "new then old": ([W1, SLOW_W2, make_read(2, 5, 6), make_read(1, 7, 8)],
                     Rule.LINEARIZABLE_BLOCK),
    "reordered writes": ([SLOW_W1, W2, make_read(2, 5, 6), make_read(1, 7, 8)], None),
    "discard": ([W1, make_write(ZERO, 3, 4), make_read(ZERO, 5, 6)], None),
    "undone discard": ([W1, make_write(ZERO, 3, 4), make_read(1, 5, 6)], Rule.LINEARIZABLE_BLOCK),
    "torn block": ([W1, SLOW_W2, make_read((1, 1, 2, 2), 5, 6)], Rule.ATOMIC_BLOCK),
    "torn discard": ([W1, make_write(ZERO, 3, 9), make_read((0, 1, 1, 1), 5, 6)],
                     Rule.ATOMIC_BLOCK),
    "mix across blocks": ([make_write(1, 1, 9, fields=range(8)),
                           make_read((0,) * 4 + (1,) * 4, 2, 3)], None),
    "partial writes": ([make_write(1, 1, 4, fields=range(1)),
                        make_write(2, 1, 4, fields=range(1, 3)),
                        make_read((1, 2, 2, 0), 5, 6)], None),
    "lost partial write": ([make_write(1, 1, 4, fields=range(1)),
                            make_write(2, 1, 4, fields=range(1, 3)),
                            make_read((0, 2, 2, 0), 5, 6)], Rule.LINEARIZABLE_BLOCK),
    "corrupt field": ([W1, make_read((1, CORRUPT, 1, 1), 5, 6)], Rule.WRITTEN_DATA),
    "write to another volume": ([W1, make_read(7, 5, 6)], Rule.WRITTEN_DATA),
    "unknown write not applied": ([W1, make_write(2, 3, 4, UNKNOWN), make_read(1, 5, 6)], None),
    "unknown write applied late": (
        [W1, make_write(2, 3, 4, UNKNOWN), make_read(1, 5, 6), make_read(2, 7, 8)], None),
    "unknown write replaces later write": (
        [make_write(1, 1, 2, UNKNOWN), W2, make_read(1, 5, 6)], Rule.LINEARIZABLE_BLOCK),
    "unknown discard replaces later write": (
        [make_write(ZERO, 1, 2, UNKNOWN), W2, make_read(ZERO, 5, 6)], Rule.LINEARIZABLE_BLOCK),
    "EIO": ([make_read((), 1, 2, errno.EIO)], Rule.PERMITTED_ERROR),
    "ENOSPC": ([make_write(1, 1, 2, errno.ENOSPC)], Rule.PERMITTED_ERROR),
    "EPERM without fencing": ([make_write(1, 1, 2, errno.EPERM)], Rule.PERMITTED_ERROR),
}


@pytest.mark.parametrize("case", SINGLE_CONNECTION_CASES)
def test_single_connection(case):
    requests, expected_rule = SINGLE_CONNECTION_CASES[case]
    assert get_violated_rules(make_connection(*requests)) == {expected_rule} - {None}


@pytest.mark.parametrize("old_request, new_values, expected_rules", [
    (make_write(2, 12, 13, errno.EPERM), (1, 1), set()),
    (make_write(2, 9, 13), (2, 2), set()),
    (make_write(2, 9, 13, errno.EPERM), (1, 1), set()),
    (make_write(2, 8, 9, errno.EPERM), (1, 1), {Rule.PERMITTED_ERROR}),
    (make_write(2, 12, 13), (1, 1), {Rule.FENCED_REQUEST}),
    (make_read(1, 12, 13), (1, 1), {Rule.FENCED_REQUEST}),
    (make_write(2, 9, 13, errno.EPERM), (2, 2), {Rule.FENCED_WRITE}),
    (make_write(2, 12, 13, UNKNOWN), (2, 2), {Rule.FENCED_WRITE}),
    (make_write(2, 9, 30, UNKNOWN), (1, 2), {Rule.LINEARIZABLE_BLOCK}),
    (make_write(2, 9, 30), (1, 2), {Rule.LINEARIZABLE_BLOCK}),
])
def test_forced_attach(old_request, new_values, expected_rules):
    new = make_connection(make_read(new_values[0], 14, 15), make_read(new_values[1], 16, 17),
                          attachment_index=1, time=12)
    assert get_violated_rules(make_connection(W1, old_request), new,
                              forced_attaches=[FORCED_ATTACH]) == expected_rules


@pytest.mark.parametrize("time, refusal, expected_rules", [
    (9, None, set()), (9, "refused", {Rule.PERMITTED_ERROR}),
    (12, "refused", set()), (12, None, {Rule.FENCED_REQUEST}),
])
def test_uri_is_valid_until_forced_attach(time, refusal, expected_rules):
    assert get_violated_rules(make_connection(time=time, refusal=refusal),
                              forced_attaches=[FORCED_ATTACH]) == expected_rules


@pytest.mark.parametrize("new_request, old_request, expected_rules", [
    (W2, make_write(3, 5, 6, errno.EPERM), set()),
    (W2, make_read(2, 5, 6), set()),
    (W2, make_write(3, 5, 6), {Rule.FENCED_REQUEST}),
    (make_read(1, 3, 4), make_write(3, 5, 6), set()),
    (make_read(1, 3, 4), make_write(3, 5, 6, errno.EPERM), {Rule.PERMITTED_ERROR}),
])
def test_newer_writing_connection_displaces_older(new_request, old_request, expected_rules):
    assert get_violated_rules(make_connection(W1, old_request),
                              make_connection(new_request, time=2.5)) == expected_rules


@pytest.mark.parametrize("value, is_correct", [
    (1, False), (2, True), (3, True), (4, False), ((2, 2, 3, 3), False)])
def test_snapshot_contents(value, is_correct):
    connection = make_connection(W1, W2, make_write(3, 5, 9), make_read(2, 7.5, 8),
                                 make_write(4, 10, 11))
    snapshot = Snapshot("v@s", Interval(6, 7), [make_read(value, 20, 21)])
    expected_rules = set() if is_correct else {Rule.SNAPSHOT_CONTENTS}
    assert get_violated_rules(connection, snapshots=[snapshot]) == expected_rules


@pytest.mark.parametrize("write, expected_rules", [
    (make_write(1, 11, 12), {Rule.FULL_REDUNDANCY}), (make_write(1, 9, 12), set()),
    (make_write(1, 11, 21), set()), (make_write(ZERO, 11, 12), set()),
])
def test_write_during_storage_outage(write, expected_rules):
    assert get_violated_rules(make_connection(write), outages=[Interval(10, 20)]) == expected_rules


@pytest.mark.parametrize("old_request, value, expected_rules", [
    (make_write(3, 5, 6), 3, set()),
    (make_write(3, 5, 6), 2, {Rule.LINEARIZABLE_BLOCK}),
    (make_write(3, 5, 6, errno.EPERM), 2, {Rule.PERMITTED_ERROR}),
    (make_write(3, 1, 2, UNKNOWN), 2, set()),
    (make_write(3, 1, 2, UNKNOWN), 3, set()),
    (make_write(3, 1, 2, errno.ENOSPC), 3, {Rule.LINEARIZABLE_BLOCK}),
])
def test_shared_connections_all_write(old_request, value, expected_rules):
    assert get_violated_rules(make_connection(old_request),
                              make_connection(W2, make_read(value, 7, 8), time=2.5),
                              shortages=[Interval(0, 2)], is_shared=True) == expected_rules


@pytest.mark.parametrize("requests, expected_rules", [
    ([make_write(2, 9, 11, errno.ENOSPC), make_read(1, 12, 13)], set()),
    ([make_write(2, 9, 11, errno.ENOSPC), make_read(ZERO, 12, 13)], {Rule.LINEARIZABLE_BLOCK}),
    ([make_write(2, 8, 9, errno.ENOSPC)], {Rule.PERMITTED_ERROR}),
    ([make_write(2, 21, 22, errno.ENOSPC)], {Rule.PERMITTED_ERROR}),
    ([make_write(ZERO, 11, 12, errno.ENOSPC, range(1, 4))], set()),
    ([make_write(ZERO, 11, 12, errno.ENOSPC)], {Rule.PERMITTED_ERROR}),
    ([make_read((), 11, 12, errno.ENOSPC)], {Rule.PERMITTED_ERROR}),
])
def test_requests_on_a_full_cluster(requests, expected_rules):
    assert get_violated_rules(make_connection(W1, *requests),
                              shortages=[Interval(10, 20)]) == expected_rules


@pytest.mark.parametrize("value, is_zero_by_block, is_correct", [
    (2, {0: False}, True), (2, {}, False), (2, {0: True}, False),
    (ZERO, {0: True}, True), (ZERO, {}, False),
])
def test_snapshot_difference(value, is_zero_by_block, is_correct):
    base = Snapshot("v@base", Interval(3, 4), [make_read(1, 20, 21)])
    target = Snapshot("v@target", Interval(7, 8), [make_read(value, 20, 21)],
                      [Difference(base, is_zero_by_block)])
    expected_rules = set() if is_correct else {Rule.SNAPSHOT_DIFFERENCE}
    assert get_violated_rules(make_connection(W1, make_write(value, 5, 6)),
                              snapshots=[base, target]) == expected_rules


@pytest.mark.parametrize("values, expected_rules", [
    ((3, 1, 1, 1), set()), ((3, 0, 0, 0), {Rule.LINEARIZABLE_BLOCK}),
    ((1, 1, 1, 1), {Rule.LINEARIZABLE_BLOCK}), ((3, 2, 2, 2), {Rule.WRITTEN_DATA}),
])
def test_copy_starts_with_the_contents_of_its_snapshot(values, expected_rules):
    copy = VolumeHistory([make_connection(make_write(3, 10, 11, fields=range(1)),
                                          make_read(values, 12, 13))])
    snapshot = Snapshot("v@s", Interval(2.2, 2.4), [make_read(1, 8, 9)], copies={"copy": copy})
    assert get_violated_rules(make_connection(W1, W2), snapshots=[snapshot]) == expected_rules


def test_decoding_detects_damaged_and_misplaced_bytes():
    data = encode_fields(5, BLOCK)
    assert decode_fields(data, BLOCK) == (5,) * 4
    assert decode_fields(data[:-1] + b"\xff", BLOCK) == (5, 5, 5, CORRUPT)
    assert decode_fields(data, range(4, 8)) == (CORRUPT,) * 4


def is_valid_order(order):
    values = dict.fromkeys(BLOCK, ZERO)
    for index, access in enumerate(order):
        if any(later.end_time < access.start_time
               or access.is_write and later.is_superseded_by(access)
               for later in order[index + 1:]):
            return False
        if access.is_write:
            values |= access.values
        elif not access.values.items() <= values.items():
            return False
    return True


def make_random_access(generator, value):
    start_time = generator.uniform(0, 4)
    end_time = start_time + generator.uniform(0, 3)
    fields = generator.choice([range(1), range(1, 2), range(2)])
    if value > 3:
        return Access(False, {i: generator.randrange(4) for i in fields}, start_time, end_time)
    values = dict.fromkeys(fields, generator.choice([ZERO, value, value]))
    if generator.random() < 0.3:
        return Access(True, values, start_time, math.inf, end_time)
    return Access(True, values, start_time, end_time)


def test_search_agrees_with_exhaustive_enumeration():
    generator = random.Random(0)
    linearizable_count = 0
    for _ in range(3000):
        accesses = [make_random_access(generator, value) for value in range(1, 6)]
        required = {access for access in accesses if access.failure_time == math.inf}
        expected = any(required <= set(order) and is_valid_order(order)
                       for size in range(len(required), len(accesses) + 1)
                       for order in itertools.permutations(accesses, size))
        assert (not find_conflict(accesses)) == expected, accesses
        linearizable_count += expected
    assert linearizable_count > 100
