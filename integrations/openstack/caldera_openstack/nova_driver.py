"""Nova's libvirt driver, extended with Caldera volumes."""

import functools
from typing import Any

from nova import utils
from nova.virt.libvirt import driver
from nova.virt.libvirt.volume import volume

from caldera_openstack.connector import PROTOCOL, CalderaConnector, Properties


class LibvirtVolumeDriver(volume.LibvirtVolumeDriver):
    """Gives a domain a mapped device as a block disk."""

    def __init__(self, host: Any) -> None:
        super().__init__(host)
        self.connector = CalderaConnector(utils.get_root_helper(), device_suffix="")

    def get_config(self, connection_info: Properties, disk_info: Properties) -> Any:
        config = super().get_config(connection_info, disk_info)
        config.driver_io = "native"  # QEMU's thread pool would limit the queue depth to 64.
        return config

    def connect_volume(self, connection_info: Properties, instance: Any) -> None:
        properties = connection_info["data"]
        properties["device_path"] = self.connector.connect_volume(properties)["path"]

    def disconnect_volume(self, connection_info: Properties, instance: Any,
                          force: bool = False) -> None:
        self.connector.disconnect_volume(connection_info["data"], None, force=force)

    def extend_volume(self, connection_info: Properties, instance: Any, requested_size: int) -> int:
        return int(self.connector.extend_volume(connection_info["data"]))


class LibvirtDriver(driver.LibvirtDriver):
    """Nova's list of volume drivers has no extension point."""

    @functools.cached_property
    def _caldera_volume_driver(self) -> LibvirtVolumeDriver:
        return LibvirtVolumeDriver(self._host)

    def _get_volume_driver(self, connection_info: Properties) -> Any:
        if connection_info.get("driver_volume_type") == PROTOCOL:
            return self._caldera_volume_driver
        return super()._get_volume_driver(connection_info)
