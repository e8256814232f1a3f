"""An export gets SIGTERM while its S3 server is unavailable."""

import signal
import threading

import pytest

from harness.s3_mock import make_error_response
from harness.waiting import TIMEOUT_SECONDS, wait_until
from test_s3_faults import cluster, is_completion, server
from test_transfer_endings import start_command

__all__ = ["cluster", "server"]  # Fixtures.


@pytest.mark.parametrize("begins_outage", [
    pytest.param(lambda request: "partNumber" in request.query, id="part"),
    pytest.param(lambda request: True, id="start"),
    pytest.param(lambda request: "uploads" in request.query, id="creation"),
    pytest.param(lambda request: request.method == "PUT" and "partNumber" not in request.query,
                 id="lock"),
    pytest.param(is_completion, id="completion"),
    pytest.param(lambda request: request.method == "DELETE", id="unlock")])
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
        wait_until(has_exited_after_signal, "the export ends after SIGTERM", 15)
