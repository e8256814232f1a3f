"""A block status reply that follows the early first byte of a reply."""

import nbd
import pytest

from harness.client import BLOCK_SIZE, Client
from harness.cluster import MIB
from harness.qemu_process import format_direct_drive
from harness.relay import read_output, run_guest
from harness.scenarios import SMALL_CLUSTER
from harness.waiting import TIMEOUT_SECONDS


def run_command(guest, command):
    guest.stdin.write(f"{command}\n".encode())
    guest.stdin.flush()
    return read_output(guest)


@pytest.mark.parametrize("has_source_written", [False, True])
@pytest.mark.parametrize("is_source_open", [False, True])
def test_block_status_during_the_first_write_of_a_destination(start_cluster, has_source_written,
                                                              is_source_open):
    cluster = start_cluster(**SMALL_CLUSTER)
    source = Client(cluster.create_attached_volume("vm", MIB))
    source.write(0, b"before")
    drive = format_direct_drive(cluster.attach("vm"), ",reconnect-delay=3600")
    with run_guest(drive.removeprefix("-drive if=virtio,")) as destination:
        if has_source_written:
            source.write(0, b"during the migration")
        if not is_source_open:
            source.handle.shutdown()
        output = "".join(run_command(destination, command)
                         for command in ("aio_write -P 1 0 4k", "map"))
        if is_source_open:
            output += run_command(destination, "sleep 3000") + run_command(destination, "map")
            source.handle.shutdown()
        output += "".join(run_command(destination, command) for command in (
            "map", "aio_flush", "sleep 3000", "read -P 1 0 4k"))

    assert "failed" not in output.lower()


@pytest.mark.parametrize("is_limited", [False, True])
def test_disconnect_answers_outstanding_block_status_requests(start_cluster, is_limited):
    cluster = start_cluster(**SMALL_CLUSTER)
    uri = cluster.create_attached_volume("vm", MIB)
    if is_limited:
        cluster.run("volume", "limit", "vm", "--iops", 10)
    client, replies, errors = Client(uri), [], []
    for _ in range(20):
        client.handle.aio_block_status(BLOCK_SIZE, 0, lambda *reply: replies.append(reply))
    client.handle.aio_disconnect()
    try:
        assert client.poll_until(client.handle.aio_is_closed, TIMEOUT_SECONDS)
    except nbd.Error as error:
        errors.append(error.string)

    assert (len(replies), errors) == (20, [])
