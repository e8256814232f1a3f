"""A connection without an attachment, on the host of an instance that uses the volume."""

import uuid

import pytest
from cinder.volume import volume_utils

from cinder_service import CinderService
from harness.client import Client
from harness.known_issue import check_promise, expect_failure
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


@expect_failure("the connector has neither a mountpoint nor a mode", is_strict=True)
def test_end_of_a_connection_keeps_an_attachment_that_is_not_of_nova(cinder: CinderService) -> None:
    volume = cinder.create_volume()
    attachment = cinder.api.attachment_create(cinder.context, volume, str(uuid.uuid4()),
                                              attach_mode="null")
    cinder.api.attachment_update(cinder.context, attachment, {"host": "compute-0"})
    client = Client(attachment.connection_info["uri_secret"])
    client.write(0, b"data")

    cinder.manager.initialize_connection(cinder.context, volume, {"host": "compute-0"})
    cinder.manager.terminate_connection(cinder.context, volume.id, {"host": "compute-0"})

    outcome = try_write(client, TIMEOUT_SECONDS)
    check_promise(outcome == "ok", f"the write of the attachment gets {outcome}")
