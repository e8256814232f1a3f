"""An export whose completion is repeated recognizes its own object."""

from harness.s3_mock import DROP_CONNECTION, make_error_response
from test_s3_faults import DATA, cluster, is_completion, server

__all__ = ["cluster", "server"]  # Fixtures.


def test_export_survives_a_lost_completion_response(cluster, server):
    def check_precondition_first(request):
        """SeaweedFS 4.18 evaluates If-None-Match before it looks up the upload ID."""
        if not is_completion(request):
            return None
        if request.key in server.objects:
            return make_error_response(412, "PreconditionFailed")
        server.apply_request(request)
        return DROP_CONNECTION

    server.hook = check_precondition_first

    cluster.run("volume", "export", "vm", "s3://backups/vm.raw")

    assert server.objects["vm.raw"] == DATA


def test_export_does_not_mistake_another_object_for_its_own(cluster, server):
    def create_other_object(request):
        if is_completion(request):
            server.objects[request.key] = bytes(len(DATA))

    server.hook = create_other_object

    cluster.run("volume", "export", "vm", "s3://backups/vm.raw", expected_status=1)
