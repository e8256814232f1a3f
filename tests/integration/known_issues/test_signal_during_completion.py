"""An export gets SIGTERM while its S3 server is unavailable."""

import signal
import threading

import pytest

from harness.known_issue import check_promise_within, expect_failure
from harness.s3_mock import make_error_response
from harness.waiting import TIMEOUT_SECONDS
from test_s3_faults import cluster, is_completion, server
from test_transfer_endings import start_command

__all__ = ["cluster", "server"]  # Fixtures.

IGNORES_SIGNAL = expect_failure("only the requests for data have a stop token", is_strict=True)


@pytest.mark.parametrize("begins_outage", [
    pytest.param(lambda request: "partNumber" in request.query, id="part"),
    pytest.param(lambda request: True, id="start", marks=IGNORES_SIGNAL),
    pytest.param(is_completion, id="completion", marks=IGNORES_SIGNAL)])
def test_export_ends_after_a_signal(cluster, server, begins_outage):
    is_unavailable = threading.Event()

    def fail_request(request):
        if begins_outage(request):
            is_unavailable.set()
        return is_unavailable.is_set() and make_error_response(503, "ServiceUnavailable")

    def has_exited_after_signal():
        export.send_signal(signal.SIGTERM)
        return export.poll() is not None

    server.hook = fail_request
    with start_command(cluster, "volume", "export", "vm@first", "s3://backups/image") as export:
        assert is_unavailable.wait(TIMEOUT_SECONDS)
        check_promise_within(15, has_exited_after_signal, "the export ignores SIGTERM")
