"""An export replaces no object, on a server that ignores If-None-Match in a completion."""

from harness.cluster import Cluster
from harness.known_issue import check_promise, expect_failure
from harness.s3_mock import Request, S3Mock
from test_s3_faults import cluster, is_completion, server

__all__ = ["cluster", "server"]  # Fixtures.


@expect_failure("the last check of the name precedes the completion", is_strict=True)
def test_export_keeps_the_object_of_another_program(cluster: Cluster, server: S3Mock) -> None:
    def store_other_object(request: Request) -> None:
        if is_completion(request):
            del request.headers["if-none-match"]
            server.objects["image"] = b"other"

    server.hook = store_other_object
    cluster.run("volume", "export", "vm@first", "s3://backups/image", expected_status=None)

    check_promise(server.objects["image"] == b"other", "the export has replaced the object")
