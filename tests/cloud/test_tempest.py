"""Tempest's volume tests, and those of Cinder's plugin."""

import re
from pathlib import Path

import pytest

from cloud import Cloud
from configuration import LOG_DIRECTORY, format_templates

CONFIGURATION_PATH = Path("/etc/tempest/tempest.conf")
# These log in to a guest with SSH, which needs a network.
EXCLUDED_PATTERN = "test_boot_cloned_encrypted_volume|TransferEncrypted|SnapshotDataIntegrity"
SUITE_PATTERN = rf"^(?!.*({EXCLUDED_PATTERN}))(tempest\.api\.volume|cinder_tempest_plugin)\."

# A test belongs to the first selection whose pattern its name or its tags match. The tests of the
# last map no volume.
SELECTIONS = {"backups": "[Bb]ackup", "instances": r"\[.*\bcompute\b|scenario|[Ee]ncrypted",
              "images": r"\[.*\bimage\b|[Ii]mage|[Bb]ootable|test_volume_extend\b",
              "management": ""}

# docs/openstack.md explains each.
EXPECTED_SKIP_PATTERN = "Manage .* disabled|multi-backend|Multiattach|consistency group|RBAC"


@pytest.fixture(scope="module", autouse=True)
def write_configuration(cloud: Cloud) -> None:
    CONFIGURATION_PATH.write_text(format_templates(
        "tempest", state_directory=cloud.directory, flavor_id=cloud.flavor_id,
        image_id=cloud.create_guest_image("idle")))


def run_tempest(cloud: Cloud, selection: str) -> str:
    """Returns its output."""
    pattern = SUITE_PATTERN
    for name in SELECTIONS:
        pattern += f"(?{'=' if name == selection else '!'}.*({SELECTIONS[name]}))"
        if name == selection:
            break
    cloud.controller.start_process(
        f"tempest-{selection}", "tempest", "run", "--config-file", CONFIGURATION_PATH,
        "--concurrency", 2, "--regex", pattern, PYTHONUNBUFFERED="1").wait()
    return (LOG_DIRECTORY / f"tempest-{selection}.log").read_text()


@pytest.mark.parametrize("selection", reversed(SELECTIONS))
def test_tempest(cloud: Cloud, selection: str) -> None:
    cloud.select_volume_service("controller" if selection == "management" else "storage")
    try:
        output = run_tempest(cloud, selection)
    finally:
        cloud.select_volume_service("storage")

    assert re.findall(r"(?m)^.* \.\.\. FAILED$", output) == []
    assert re.search(r"- Passed: [1-9].*- Failed: 0", output, re.DOTALL), output[-4000:]
    assert [line for line in re.findall(r"(?m)^.* SKIPPED.*", output)
            if not re.search(EXPECTED_SKIP_PATTERN, line)] == []
