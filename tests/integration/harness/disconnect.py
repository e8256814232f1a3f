"""A soft NBD disconnect with requests in flight."""

import nbd

from harness.cluster import MIB

READ_COUNT = 32


def assert_disconnect_answers_reads(uri: str) -> None:
    """libnbd shuts down its half of the connection after DISC, and then receives the replies."""
    handle = nbd.NBD()
    handle.set_uri_allow_local_file(True)
    handle.connect_uri(uri)
    cookies = [handle.aio_pread(nbd.Buffer(MIB), 0) for _ in range(READ_COUNT)]
    handle.shutdown()
    assert all(handle.aio_command_completed(cookie) for cookie in cookies)
