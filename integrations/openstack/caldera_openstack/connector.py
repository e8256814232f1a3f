"""An os-brick connector that maps a volume with `caldera device`. It needs no credentials."""

import json
import os
import tempfile
from typing import Any

from os_brick import utils
from os_brick.initiator import connector
from os_brick.initiator.connectors import base
from oslo_concurrency.processutils import ProcessExecutionError
from oslo_log import log

LOG = log.getLogger(__name__)

PROTOCOL = "caldera"
DEVICE_DIRECTORY = "/dev/caldera"
# A connector with this key belongs to Cinder itself, as for an image copy, and to no attachment.
SERVICE_KEY = "caldera_cinder_service"

Properties = dict[str, Any]


def register_connector() -> None:
    """For Cinder's services. Makes InitiatorConnector.factory() accept PROTOCOL, and adds
    SERVICE_KEY to this process's connector properties. os-brick has no entry points."""
    class_name = f"{__name__}.CalderaConnector"
    connector.get_connector_mapping()[PROTOCOL.upper()] = class_name
    if class_name not in connector.unix_connector_list:
        connector.unix_connector_list.append(class_name)


class CalderaConnector(base.BaseLinuxConnector):
    """The connection properties are those of CalderaDriver.initialize_connection()."""

    def __init__(self, root_helper: str, *args: Any, device_suffix: str = ".cinder",
                 **kwargs: Any) -> None:
        """`device_suffix` keeps Cinder's own device of a volume apart from an instance's."""
        super().__init__(root_helper, *args, **kwargs)
        self._device_suffix = device_suffix

    @staticmethod
    def get_connector_properties(root_helper: str, *args: Any, **kwargs: Any) -> Properties:
        return {SERVICE_KEY: True}

    def get_search_path(self) -> str:
        return DEVICE_DIRECTORY

    def get_volume_paths(self, connection_properties: Properties) -> list[str]:
        path = f"{DEVICE_DIRECTORY}/{self._get_device_name(connection_properties)}"
        return [path] if os.path.exists(path) else []

    @utils.connect_volume_prepare_result
    def connect_volume(self, connection_properties: Properties) -> Properties:
        try:
            device = self._add_device(connection_properties)
        except ProcessExecutionError:
            # A device of an earlier attachment may have the name. Removal fails if it is in use.
            if not self._remove_device(connection_properties):
                raise
            device = self._add_device(connection_properties)
        return {"type": "block", "path": device["path"]}

    @utils.connect_volume_undo_prepare_result(unlink_after=True)
    def disconnect_volume(self, connection_properties: Properties, device_info: Properties | None,
                          force: bool = False, ignore_errors: bool = False) -> None:
        """Releases the volume's ownership, for which the destination of a migration waits."""
        try:
            try:
                self._remove_device(connection_properties)
            except ProcessExecutionError:
                if not force:
                    raise
                self._remove_device(connection_properties, "--force")
        except ProcessExecutionError:
            if not (force and ignore_errors):
                raise
            LOG.exception("Cannot remove the device of %s", connection_properties["name"])

    @utils.connect_volume_undo_prepare_result
    def extend_volume(self, connection_properties: Properties) -> int:
        """Returns the size in bytes, once the device has that of its volume."""
        return int(self._add_device(connection_properties)["size_bytes"])

    def _get_device_name(self, connection_properties: Properties) -> str:
        return f"{connection_properties['name']}{self._device_suffix}"

    def _run_device_command(self, *arguments: str, stdin_text: str = "") -> Any:
        stdout, _ = self._execute("caldera", "device", *arguments, "--json",
                                  process_input=stdin_text, run_as_root=True,
                                  root_helper=self._root_helper)
        return json.loads(stdout)

    def _add_device(self, connection_properties: Properties) -> Any:
        options = [f"--failover-address={address}"
                   for address in connection_properties.get("failover_addresses", [])]
        with tempfile.NamedTemporaryFile("w", suffix=".crt") as authority_file:
            authority_file.write(connection_properties["authority_certificate"])
            authority_file.flush()
            return self._run_device_command("add", self._get_device_name(connection_properties),
                                            "--authority", authority_file.name, *options,
                                            stdin_text=connection_properties["uri_secret"])

    def _remove_device(self, connection_properties: Properties, *options: str) -> bool:
        """Returns whether there was one."""
        name = self._get_device_name(connection_properties)
        if all(device["name"] != name for device in self._run_device_command("list")):
            return False
        self._run_device_command("remove", name, *options)
        return True
