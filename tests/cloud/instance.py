"""An instance that boots from a volume, and runs guest.c."""

import re
import time
from typing import Any

from cloud import Cloud, wait_for_cloud
from guest_image import BLOCK_SIZE, RECORD_COUNT, RECORDS_OFFSET, check_records
from harness.client import Client

# A request for the console takes the emulated CPU from the guest.
CONSOLE_POLL_SECONDS = 3


class Instance:
    def __init__(self, cloud: Cloud, volume_id: str) -> None:
        self.cloud = cloud
        self.volume_id = volume_id
        self.volume_name = f"volume-{volume_id}"
        self.committed_count = 0  # As the guest has last reported it.
        server = cloud.call_nova("POST", "/servers", server={
            "name": "guest", "flavorRef": cloud.flavor_id, "networks": "none",
            "block_device_mapping_v2": [{"boot_index": 0, "uuid": volume_id,
                                         "source_type": "volume", "destination_type": "volume"}]})
        self.path = f"/servers/{server['server']['id']}"

    def run_action(self, **action: object) -> Any:
        return self.cloud.call_nova("POST", f"{self.path}/action", **action)

    def wait_until_active(self) -> str:
        """Returns the name of its host."""
        def find_host() -> str | None:
            server = self.cloud.call_nova("GET", self.path)["server"]
            assert server["status"] != "ERROR", server
            is_active = server["status"] == "ACTIVE" and not server["OS-EXT-STS:task_state"]
            return server["OS-EXT-SRV-ATTR:host"] if is_active else None

        return wait_for_cloud(find_host, "the instance is active")

    def find_console_numbers(self, label: str) -> list[int]:
        """The console starts empty on each host."""
        time.sleep(CONSOLE_POLL_SECONDS)
        console = self.run_action(**{"os-getConsoleOutput": {}})["output"]
        assert "FAILED" not in console, console[-4000:]
        return list(map(int, re.findall(rf"{label} (\d+);", console)))

    def wait_for_commits(self) -> None:
        """Returns once the guest has verified and replaced every record since the call."""
        previous_count = max([self.committed_count, *self.find_console_numbers("committed")])
        wait_for_cloud(lambda: max(self.find_console_numbers("committed"), default=0)
                       > previous_count + RECORD_COUNT, "the guest commits")
        self.committed_count = max(self.find_console_numbers("committed"))

    def list_migrations(self) -> list[Any]:
        """Newest first."""
        query = f"/os-migrations?instance_uuid={self.path.rpartition('/')[2]}"
        migrations = self.cloud.call_nova("GET", query)["migrations"]
        return sorted(migrations, key=lambda migration: -migration["id"])

    def list_client_hosts(self) -> list[str]:
        return [info["host"] for info in self.cloud.cluster.get_clients(self.volume_name).values()]

    def check_volume(self) -> None:
        """Checks the records in a snapshot, without OpenStack."""
        snapshot = f"{self.volume_name}@check"
        self.cloud.cluster.run("snapshot", "create", snapshot)
        client = Client(self.cloud.cluster.run("snapshot", "attach", snapshot).stdout.strip())
        data = client.read(RECORDS_OFFSET, RECORD_COUNT * BLOCK_SIZE)
        self.cloud.cluster.run("snapshot", "detach", snapshot)
        self.cloud.cluster.run("snapshot", "delete", snapshot, "--yes")
        check_records(data, self.committed_count)

    def delete(self) -> None:
        self.cloud.call_nova("DELETE", self.path)
        self.cloud.wait_for_volume(self.volume_id, "available")
