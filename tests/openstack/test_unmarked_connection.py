"""A connection without an attachment, on the host of an instance that uses the volume."""

import pytest
from cinder.volume import volume_utils

from cinder_service import CinderService
from harness.client import Client
from harness.scenarios import try_write
from harness.waiting import TIMEOUT_SECONDS


@pytest.mark.parametrize("has_service_key", [True, False])
def test_end_of_a_connection_keeps_the_instance_of_its_host(cinder: CinderService,
                                                            has_service_key: bool) -> None:
    """cinder-backup of release 0.4.0, and a caller of os-initialize_connection, send no key."""
    volume = cinder.create_volume()
    instance = Client(cinder.attach_volume(volume, "compute-0")["uri_secret"])
    instance.write(0, b"data")
    connector = volume_utils.brick_get_connector_properties() if has_service_key else {}
    connector["host"] = "compute-0"

    cinder.manager.initialize_connection(cinder.context, volume, connector)
    cinder.manager.terminate_connection(cinder.context, volume.id, connector)

    outcome = try_write(instance, TIMEOUT_SECONDS)
    assert outcome == "ok", f"the write of the attached instance gets {outcome}"
