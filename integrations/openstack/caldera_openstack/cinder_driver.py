"""Cinder's volume driver. It keeps no state: every name in Caldera follows from a Cinder ID."""

import contextlib
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from typing import Any

from cinder import exception, objects
from cinder.image import image_utils
from cinder.objects import fields
from cinder.volume import configuration, driver, volume_types, volume_utils
from oslo_config import cfg
from oslo_utils import units

from caldera_openstack.api_client import ApiClient, ApiError
from caldera_openstack.connector import PROTOCOL, SERVICE_KEY, Properties, register_connector
from caldera_openstack.sparse_copy import copy_raw_image

OPTIONS = [
    cfg.ListOpt("caldera_api_urls", default=[],
                help="https://HOST:PORT of each metadata node that serves the API."),
    cfg.StrOpt("caldera_authority_path", default="/etc/cinder/caldera/authority.crt",
               help="The cluster's authority.crt."),
    cfg.StrOpt("caldera_token_path", default="/etc/cinder/caldera/cinder.token",
               help="A file with a token for the names of Cinder's volumes."),
    cfg.StrOpt("caldera_gateway", help="The gateway or gateway group of all attachments."),
    cfg.IntOpt("caldera_api_timeout", default=120, min=0,
               help="For how many seconds a request without a result is repeated."),
]
cfg.CONF.register_opts(OPTIONS, group=configuration.SHARED_CONF_GROUP)

USABLE_CAPACITY_FRACTION = 8 / 11
NO_LIMITS = {"iops": 0, "bytes_per_second": 0, "burst_seconds": 1}
LIMITS_BY_QOS_KEY = {"total_iops_sec": "iops", "total_bytes_sec": "bytes_per_second",
                     "burst_seconds": "burst_seconds"}
SERVICE_HOST_SUFFIX = "/cinder"
LEGACY_HOST_SUFFIX = "/legacy"

# The changes to a group or a group snapshot, and to its members. None is a success.
GroupUpdate = tuple[Properties | None, list[Properties] | None]


class CalderaError(exception.VolumeBackendAPIException):
    def __init__(self, error: ApiError) -> None:
        super().__init__(data=str(error))
        self.api_code = error.code


@contextlib.contextmanager
def ignore_api_error(code: str) -> Iterator[None]:
    try:
        yield
    except CalderaError as error:
        if error.api_code != code:
            raise


def get_snapshot_name(snapshot: objects.Snapshot) -> str:
    """Snapshots in several shards are only atomic if they have one name."""
    group_id = snapshot.group_snapshot_id
    return f"group-snapshot-{group_id}" if group_id else str(snapshot.name)


def get_source_snapshot_name(group: objects.Group) -> str:
    return f"source-of-{group.id}"


def get_snapshot_path(snapshot: objects.Snapshot) -> str:
    return f"/volumes/{snapshot.volume_name}/snapshots/{get_snapshot_name(snapshot)}"


def load_limits(volume_type_id: str | None) -> dict[str, int]:
    qos = volume_type_id and volume_types.get_volume_type_qos_specs(volume_type_id)["qos_specs"]
    specs = qos["specs"] if qos and qos["consumer"] != "front-end" else {}
    limits = dict(NO_LIMITS)
    for key in LIMITS_BY_QOS_KEY.keys() & specs.keys():
        if not specs[key].isdecimal():
            raise exception.InvalidQoSSpecs(reason=f"{key} is {specs[key]!r}, expected an integer")
        limits[LIMITS_BY_QOS_KEY[key]] = int(specs[key])
    return limits


def get_client_host(connector: Properties) -> str:
    """Keeps the clients of a host's attachments apart from those of Cinder's own connections, and
    of os-initialize_connection. Only the connector of an attachment has `mountpoint`, from Nova,
    or `mode`, which Cinder adds unless the attachment was created without a connector or a mode."""
    suffix = ("" if "mountpoint" in connector or "mode" in connector
              else SERVICE_HOST_SUFFIX if connector.get(SERVICE_KEY) else LEGACY_HOST_SUFFIX)
    return f"{connector['host']}{suffix}"


def count_attachments(volume: objects.Volume, host: str) -> int:
    return sum(1 for attachment in volume.volume_attachment
               if attachment.connector and attachment.connector.get("host") == host)


class CalderaDriver(driver.CloneableImageVD, driver.BaseVD):
    VERSION = "1.0.0"

    def __init__(self, *args: Any, **kwargs: Any) -> None:
        driver.BaseVD.__init__(self, *args, **kwargs)
        self.configuration.append_config_values(OPTIONS)
        register_connector()

    @staticmethod
    def get_driver_options() -> list[cfg.Opt]:
        return OPTIONS

    def do_setup(self, context: Any) -> None:
        config = self.configuration
        try:
            self._authority_certificate = Path(config.caldera_authority_path).read_text()
            self._api = ApiClient(config.caldera_api_urls, self._authority_certificate,
                                  Path(config.caldera_token_path), config.caldera_api_timeout)
        except (OSError, ValueError) as error:
            raise exception.VolumeDriverException(
                message=f"invalid caldera_api_urls or caldera_authority_path: {error}") from error

    def check_for_setup_error(self) -> None:
        """Only format version 4 lists the clients of a volume, and can revoke one."""
        if (version := self._call_api("GET", "/status")["format_version"]) < 4:
            raise exception.VolumeDriverException(
                message=f"the cluster has format version {version}, expected at least 4: run "
                        "'caldera cluster finalize-upgrade'")

    def _call_api(self, method: str, path: str, **parameters: object) -> Any:
        try:
            return self._api.call(method, path, **parameters)
        except ApiError as error:
            raise CalderaError(error) from error

    def _update_volume_stats(self) -> None:
        """Cinder adds the provisioned capacity from its database."""
        status = self._call_api("GET", "/status")
        total_bytes = status["raw_capacity_bytes"] * USABLE_CAPACITY_FRACTION
        self._stats = {
            "volume_backend_name": self.configuration.safe_get("volume_backend_name") or PROTOCOL,
            "vendor_name": "Caldera",
            "driver_version": self.VERSION,
            "storage_protocol": PROTOCOL,
            "backend_state": "down" if status["health"] == "unavailable" else "up",
            "total_capacity_gb": round(total_bytes / units.Gi, 2),
            "free_capacity_gb": round(status["writable_bytes"] / units.Gi, 2),
            "reserved_percentage": self.configuration.reserved_percentage,
            "max_over_subscription_ratio": self.configuration.max_over_subscription_ratio,
            "total_volumes": status["volume_count"],
            "thin_provisioning_support": True,
            "thick_provisioning_support": False,
            # Cinder would also skip zeros above dm-crypt, where a hole decrypts to random bytes.
            "sparse_copy_volume": False,
            "QoS_support": True,
            "online_extend_support": True,
            "consistent_group_snapshot_enabled": True,
            "multiattach": False,
            "shared_targets": False,
        }

    # Volumes.

    def create_volume(self, volume: objects.Volume) -> None:
        limits = load_limits(volume.volume_type_id)
        self._call_api("POST", "/volumes", name=volume.name, size_bytes=volume.size * units.Gi)
        self._change_limits(volume, NO_LIMITS, limits)

    def create_volume_from_snapshot(self, volume: objects.Volume,
                                    snapshot: objects.Snapshot) -> None:
        self._create_clone(volume, get_snapshot_path(snapshot))

    def create_cloned_volume(self, volume: objects.Volume, src_vref: objects.Volume) -> None:
        self._create_clone(volume, f"/volumes/{src_vref.name}")

    def clone_image(self, context: Any, volume: objects.Volume, image_location: Any,
                    image_meta: Properties, image_service: Any) -> tuple[None, bool]:
        """Cinder's image-volume cache then calls create_cloned_volume()."""
        return None, False

    def copy_image_to_volume(self, context: Any, volume: objects.Volume, image_service: Any,
                             image_id: str) -> None:
        with image_utils.temporary_file() as image_path:
            image_utils.fetch_to_raw(context, image_service, image_id, image_path,
                                     self.configuration.volume_dd_blocksize, size=volume.size)
            connector = volume_utils.brick_get_connector_properties()
            attachment, volume = self._attach_volume(context, volume, connector)
            try:
                copy_raw_image(image_path, attachment["device"]["path"])
            finally:
                self._detach_volume(context, attachment, volume, connector, force=True)

    def clear_download(self, context: Any, volume: objects.Volume) -> None:
        """The device of an image copy outlives a cinder-volume that has died."""
        connector = volume_utils.brick_get_connector_properties()
        self.terminate_connection(volume, connector)
        volume_utils.brick_get_connector(PROTOCOL).disconnect_volume(
            {"name": volume.name}, None, force=True, ignore_errors=True)

    def _create_clone(self, volume: objects.Volume, source_path: str) -> None:
        limits = load_limits(volume.volume_type_id)
        self._call_api("POST", f"{source_path}/clone", name=volume.name,
                       size_bytes=volume.size * units.Gi)
        self._change_limits(volume, NO_LIMITS, limits)

    def _clone_volumes(self, volumes: Sequence[objects.Volume], sources: Sequence[objects.Volume],
                       snapshot_name: str) -> None:
        """The clones show their sources at one instant."""
        paths = [f"/volumes/{source.name}/snapshots/{snapshot_name}" for source in sources]
        self._create_snapshots([source.name for source in sources], snapshot_name)
        try:
            for volume, path in zip(volumes, paths, strict=True):
                self._create_clone(volume, path)
        finally:
            for path in paths:
                self._call_api("DELETE", path)

    def extend_volume(self, volume: objects.Volume, new_size: int) -> None:
        self._call_api("POST", f"/volumes/{volume.name}/resize",
                       size_bytes=int(new_size) * units.Gi)

    def delete_volume(self, volume: objects.Volume) -> None:
        try:
            with ignore_api_error("not_found"):
                self._revoke_idle_clients(volume)
                self._call_api("DELETE", f"/volumes/{volume.name}")
        except CalderaError as error:
            if error.api_code == "conflict":
                raise exception.VolumeIsBusy(volume_name=f"{volume.name} ({error})") from error
            raise

    def _revoke_idle_clients(self, volume: objects.Volume) -> None:
        """A service that fails during a connection leaves a client. Cinder deletes or reverts no
        volume that it copies, so this revokes its own clients, and refuses any other writer."""
        self._revoke_clients(volume, lambda host: host.endswith(SERVICE_HOST_SUFFIX))
        self._call_api("POST", f"/volumes/{volume.name}/detach")

    def retype(self, context: Any, volume: objects.Volume, new_type: Any, diff: Properties,
               host: Properties) -> bool:
        """Returns False if the volume must migrate to another back end."""
        if host["host"] != volume.host:
            return False
        self._apply_volume_type(volume, new_type["id"])
        return True

    def _apply_volume_type(self, volume: objects.Volume, volume_type_id: str | None) -> None:
        current_limits = self._call_api("GET", f"/volumes/{volume.name}")["limits"]
        self._change_limits(volume, current_limits, load_limits(volume_type_id))

    def _change_limits(self, volume: objects.Volume, current_limits: dict[str, int],
                       limits: dict[str, int]) -> None:
        """A request pauses the volume briefly, even if it changes nothing."""
        if limits != current_limits:
            self._call_api("PUT", f"/volumes/{volume.name}/limits", **limits)

    # Attachments.

    def validate_connector(self, connector: Properties) -> None:
        if not connector.get("host"):
            raise exception.InvalidConnectorException(missing="host")

    def create_export(self, context: Any, volume: objects.Volume, connector: Properties) -> None:
        pass

    def ensure_export(self, context: Any, volume: objects.Volume) -> None:
        pass

    def remove_export(self, context: Any, volume: objects.Volume) -> None:
        pass

    def initialize_connection(self, volume: objects.Volume, connector: Properties) -> Properties:
        """Each call makes a client. OpenStack's logs mask a key that ends in "secret"."""
        self.validate_connector(connector)
        self._apply_volume_type(volume, volume.volume_type_id)
        attachment = self._call_api("POST", f"/volumes/{volume.name}/attach",
                                    host=get_client_host(connector),
                                    read_only=connector.get("mode") == "ro",
                                    gateway=self.configuration.caldera_gateway)
        return {"driver_volume_type": PROTOCOL,
                "data": {"name": volume.name, "volume_id": volume.id, "discard": True,
                         "uri_secret": attachment["uri"],
                         "failover_addresses": attachment.get("failover_addresses", []),
                         "authority_certificate": self._authority_certificate}}

    def terminate_connection(self, volume: objects.Volume, connector: Properties | None,
                             **kwargs: Any) -> bool:
        """Revokes the clients of the connector's host, reachable or not, or of all hosts. Returns
        whether the host keeps them for another attachment."""
        with ignore_api_error("not_found"):
            if not connector:
                self._call_api("POST", f"/volumes/{volume.name}/detach", force=True)
                return False
            host_name, client_host = str(connector["host"]), get_client_host(connector)
            if client_host != host_name:
                has_revoked = self._revoke_clients(volume, lambda host: host == client_host)
                # Otherwise it is os-force_detach, whose connector lacks an attachment's keys too.
                if has_revoked or connector.get(SERVICE_KEY):
                    return False
            if count_attachments(volume, host_name) > 1:  # One of them is being deleted.
                return True
            self._revoke_clients(volume, lambda host: host == host_name)
        return False

    def _revoke_clients(self, volume: objects.Volume, matches_host: Callable[[str], bool]) -> bool:
        """Returns whether there was one."""
        path = f"/volumes/{volume.name}"
        info = self._call_api("GET", path)
        clients = [client for client in info["clients"] if matches_host(client["host"] or "")]
        for client in clients:
            with ignore_api_error("not_found"):
                self._call_api("POST", f"{path}/detach", client=client["client"],
                               attachment_id=info["attachment_id"], force=True)
        return bool(clients)

    # Snapshots.

    def create_snapshot(self, snapshot: objects.Snapshot) -> None:
        self._call_api("POST", f"/volumes/{snapshot.volume_name}/snapshots",
                       name=get_snapshot_name(snapshot))

    def _create_snapshots(self, volume_names: list[str], snapshot_name: str) -> None:
        if volume_names:
            self._call_api("POST", "/snapshots", name=snapshot_name, volumes=volume_names,
                           atomic=True)

    def delete_snapshot(self, snapshot: objects.Snapshot) -> None:
        try:
            with ignore_api_error("not_found"):
                self._call_api("DELETE", get_snapshot_path(snapshot))
        except CalderaError as error:
            if error.api_code == "conflict":
                raise exception.SnapshotIsBusy(snapshot_name=snapshot.name) from error
            raise

    def revert_to_snapshot(self, context: Any, volume: objects.Volume,
                           snapshot: objects.Snapshot) -> None:
        self._revoke_idle_clients(volume)
        self._call_api("POST", f"{get_snapshot_path(snapshot)}/rollback")
        self.extend_volume(volume, volume.size)  # A rollback also restores the snapshot's size.

    def snapshot_revert_use_temp_snapshot(self) -> bool:
        """A rollback is atomic."""
        return False

    def backup_use_temp_snapshot(self) -> bool:
        """A clone is as cheap."""
        return False

    # Groups exist only in Cinder. Each operation on one names its volumes.

    def create_group(self, context: Any, group: objects.Group) -> Properties:
        return {"status": fields.GroupStatus.AVAILABLE}

    def update_group(self, context: Any, group: objects.Group,
                     add_volumes: Sequence[objects.Volume] | None = None,
                     remove_volumes: Sequence[objects.Volume] | None = None
                     ) -> tuple[None, None, None]:
        return None, None, None

    def delete_group(self, context: Any, group: objects.Group,
                     volumes: Sequence[objects.Volume]) -> GroupUpdate:
        """A clone of a group leaves snapshots of its sources if cinder-volume dies meanwhile."""
        for volume in volumes:
            if group.source_group_id and volume.source_volid:
                with contextlib.suppress(exception.VolumeNotFound), ignore_api_error("not_found"):
                    source = objects.Volume.get_by_id(context, volume.source_volid)
                    self._call_api("DELETE", f"/volumes/{source.name}/snapshots/"
                                             f"{get_source_snapshot_name(group)}")
            self.delete_volume(volume)
        return None, None

    def create_group_from_src(self, context: Any, group: objects.Group,
                              volumes: Sequence[objects.Volume],
                              group_snapshot: objects.GroupSnapshot | None = None,
                              snapshots: Sequence[objects.Snapshot] | None = None,
                              source_group: objects.Group | None = None,
                              source_vols: Sequence[objects.Volume] | None = None) -> GroupUpdate:
        """`snapshots` or `source_vols` has the order of `volumes`."""
        if source_vols:
            self._clone_volumes(volumes, source_vols, get_source_snapshot_name(group))
        else:
            for volume, snapshot in zip(volumes, snapshots or [], strict=True):
                self.create_volume_from_snapshot(volume, snapshot)
        return None, None

    def create_group_snapshot(self, context: Any, group_snapshot: objects.GroupSnapshot,
                              snapshots: Sequence[objects.Snapshot]) -> GroupUpdate:
        if snapshots:
            self._create_snapshots([snapshot.volume_name for snapshot in snapshots],
                                   get_snapshot_name(snapshots[0]))
        return None, None

    def delete_group_snapshot(self, context: Any, group_snapshot: objects.GroupSnapshot,
                              snapshots: Sequence[objects.Snapshot]) -> GroupUpdate:
        for snapshot in snapshots:
            self.delete_snapshot(snapshot)
        return None, None
