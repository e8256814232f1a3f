"""The socket link that a recovered copy has taken from its volume under release 0.4.0."""

from pathlib import Path

import pytest

from harness.client import Client
from harness.known_issue import check_promise, expect_failure
from harness.scenarios import can_read
from harness.waiting import TIMEOUT_SECONDS
from test_link_of_renumbered_copy import run_upgraded_cluster

pytestmark = pytest.mark.previous_release


@expect_failure("only an attach replaces the link of a serial number", is_strict=True)
def test_disk_element_does_not_open_the_copy_before_the_next_attach(
        scratch_directory: Path) -> None:
    with run_upgraded_cluster(scratch_directory) as (_, original_uri):
        if can_read(original_uri, TIMEOUT_SECONDS):
            data = Client(original_uri).read(0, 4)
            check_promise(data == b"real", f"the disk element of 'vm' reads {data!r}")
