"""A whole OpenStack on a local cluster, and the requests that the tests share."""

import contextlib
import functools
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from configuration import LOG_DIRECTORY
from controller import Controller
from guest_image import build_guest_image
from harness.api import ApiClient
from harness.cluster import Cluster
from harness.gateway_group import GROUP_NAME
from harness.waiting import wait_until
from hosts import FLAVOR_MEMORY_MIB, ComputeHost, StorageHost

EMULATED_TIMEOUT_SECONDS = 1200

wait_for_cloud = functools.partial(wait_until, timeout_seconds=EMULATED_TIMEOUT_SECONDS)


class Cloud:
    def __init__(self, directory: Path, cluster: Cluster, stack: contextlib.ExitStack) -> None:
        self.directory = directory
        self.cluster = cluster
        api_urls = [ApiClient(cluster, node_name=name).url
                    for name in cluster.get_node_names("metadata")]
        values = {"api_urls": ",".join(api_urls), "gateway_group": GROUP_NAME}
        self.controller = Controller(directory, stack, **values)
        self.call_cinder = functools.partial(self.controller.call, "volumev3")
        self.call_nova = functools.partial(self.controller.call, "compute")
        token = cluster.run("token", "create", "cinder", "--prefix", "volume-").stdout
        authority = (cluster.directory / "credentials/authority.crt").read_text()
        self.cinder_files = {"/etc/cinder/caldera/cinder.token": token,
                             "/etc/cinder/caldera/authority.crt": authority}
        self.storage_host = StorageHost(directory / "storage", cluster, self.cinder_files, **values)
        self.compute_hosts = {host.name: host for host in (
            ComputeHost(directory / f"compute-{index}", cluster, index) for index in range(2))}
        self.hosts = [self.storage_host, *self.compute_hosts.values()]
        for host in self.hosts:
            stack.callback(host.cut_power)
            host.console_path.symlink_to(LOG_DIRECTORY / f"{host.name}.log")

    def start(self) -> None:
        self.controller.start()
        self.controller.start_cinder_volume(self.cinder_files)
        with ThreadPoolExecutor() as executor:
            list(executor.map(lambda host: host.boot(), self.hosts))
        self.flavor_id = self.call_nova("POST", "/flavors", flavor={
            "name": "small", "ram": FLAVOR_MEMORY_MIB, "vcpus": 1, "disk": 1})["flavor"]["id"]
        wait_for_cloud(lambda: len(self.call_cinder("GET", "/scheduler-stats/get_pools")["pools"])
                       == 2, "both cinder-volume services report their capacity")
        self.select_volume_service("storage")
        wait_for_cloud(lambda: len(self.controller.call("placement", "GET", "/resource_providers")
                                   ["resource_providers"]) == len(self.compute_hosts),
                       "the compute hosts register")
        self.controller.run_command("nova-manage", "cell_v2", "discover_hosts")

    def select_volume_service(self, host_name: str) -> None:
        """Gives all new volumes to the cinder-volume of "controller" or "storage"."""
        for name in ("controller", "storage"):
            self.call_cinder("PUT", f"/os-services/{'enable' if name == host_name else 'disable'}",
                             host=f"{name}@caldera", binary="cinder-volume")

    def upload_image(self, path: Path) -> str:
        image = self.controller.call("image", "POST", "/v2/images", name=path.name,
                                     visibility="public", disk_format="raw",
                                     container_format="bare")
        self.controller.session.put(image["file"], data=path.read_bytes(),
                                    endpoint_filter={"service_type": "image"},
                                    headers={"Content-Type": "application/octet-stream"})
        return image["id"]

    def create_guest_image(self, name: str, writes_records: bool = False) -> str:
        build_guest_image(self.directory / name, writes_records)
        return self.upload_image(self.directory / name)

    def wait_for_volume(self, volume_id: str, status: str) -> Any:
        def find_volume() -> Any:
            volume = self.call_cinder("GET", f"/volumes/{volume_id}")["volume"]
            assert not volume["status"].startswith("error"), volume
            return volume["status"] == status and volume

        return wait_for_cloud(find_volume, f"volume {volume_id} is {status}")

    def create_volume(self, **parameters: object) -> str:
        volume = self.call_cinder("POST", "/volumes", volume={"size": 1} | parameters)["volume"]
        return self.wait_for_volume(volume["id"], "available")["id"]
