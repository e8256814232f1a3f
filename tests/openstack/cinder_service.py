"""Cinder's volume manager in this process, with SQLite, and without a message broker or HTTP."""

import uuid
from pathlib import Path
from typing import Any

from cinder import objects

objects.register_all()  # Before the modules that name the objects.

from cinder import context, coordination, db, quota, rpc  # noqa: E402
from cinder.common import config  # noqa: E402
from cinder.db import migration  # noqa: E402
from cinder.volume import api, manager, qos_specs, volume_types  # noqa: E402

CONFIGURATION = """
[DEFAULT]
host = controller
transport_url = fake:/
state_path = {directory}
image_conversion_dir = {directory}/conversion
quota_volumes = -1
verify_glance_signatures = disabled
cinder_internal_tenant_project_id = internal
cinder_internal_tenant_user_id = internal
backup_driver = cinder.backup.drivers.posix.PosixBackupDriver
[database]
connection = sqlite:///{directory}/cinder.sqlite
sqlite_synchronous = false
[oslo_concurrency]
lock_path = {directory}
[privsep_osbrick]
helper_command = privsep-helper
[caldera]
volume_driver = caldera_openstack.cinder_driver.CalderaDriver
volume_backend_name = caldera
image_volume_cache_enabled = true
caldera_api_urls = {api_urls}
caldera_authority_path = {credentials}/authority.crt
caldera_token_path = {credentials}/admin.token
"""

BACKEND = "controller@caldera"
POOL = f"{BACKEND}#caldera"


def format_configuration(directory: Path, api_urls: list[str], credentials: Path) -> str:
    """Returns the contents of `directory`/cinder.conf."""
    return CONFIGURATION.format(directory=directory, api_urls=",".join(api_urls),
                                credentials=credentials)


class CinderService:
    """One for each process. Its methods add the database rows that Cinder's API would."""

    def __init__(self, directory: Path) -> None:
        config.CONF([], project="cinder", default_config_files=[str(directory / "cinder.conf")],
                    default_config_dirs=[])
        rpc.init(config.CONF)
        if not (directory / "cinder.sqlite").exists():
            migration.db_sync()
        coordination.COORDINATOR.start()
        self.context = context.RequestContext("user", "project", is_admin=True)
        self.owner = {"context": self.context, "user_id": "user", "project_id": "project"}
        self.default_type_id = self.create_volume_type()
        self.manager = manager.VolumeManager(host=BACKEND, service_name="caldera")
        service = objects.Service(self.context, host=str(uuid.uuid4()), binary="cinder-volume",
                                  object_current_version=objects.base.OBJ_VERSIONS.get_current(),
                                  rpc_current_version=self.manager.RPC_API_VERSION)
        service.create()
        self.manager.init_host(service_id=service.id)
        assert self.manager.driver.initialized
        self.api = api.API()
        self.api.volume_rpcapi = self.manager

    def create_volume_type(self, **qos: str) -> str:
        type_id = volume_types.create(self.context, str(uuid.uuid4()))["id"]
        if qos:
            specs = qos_specs.create(self.context, type_id, qos)
            qos_specs.associate_qos_with_type(self.context, specs.id, type_id)
        return type_id

    def add_volume_row(self, **fields: Any) -> objects.Volume:
        volume = objects.Volume(**self.owner, **{
            "size": 1, "host": POOL, "status": "creating", "attach_status": "detached",
            "availability_zone": "nova", "volume_type_id": self.default_type_id} | fields)
        volume.create()
        return volume

    def create_volume(self, image_id: str | None = None, **fields: Any) -> objects.Volume:
        volume = self.add_volume_row(**fields)
        request = objects.RequestSpec(image_id=image_id, snapshot_id=fields.get("snapshot_id"),
                                      source_volid=fields.get("source_volid"))
        self.manager.create_volume(self.context, volume, request, allow_reschedule=False)
        volume.refresh()
        assert volume.status == "available"
        return volume

    def delete_volume(self, volume: objects.Volume) -> None:
        volume.refresh()
        self.manager.delete_volume(self.context, volume)

    def extend_volume(self, volume: objects.Volume, size: int) -> None:
        """For an attached volume, Cinder would also notify Nova."""
        if volume.volume_attachment:
            self.manager.driver.extend_volume(volume, size)
        else:
            self.manager.extend_volume(self.context, volume, size,
                                       quota.QUOTAS.reserve(self.context, gigabytes=1))

    def attach_volume(self, volume: objects.Volume, host: str,
                      mode: str = "null") -> dict[str, Any]:
        """Makes Nova's calls, which name no mode, and returns the connection information. A further
        attachment is that of a live migration, which Nova creates with its connector."""
        connector = {"host": host, "mountpoint": "/dev/vdb"}
        volume.refresh()
        if volume.volume_attachment:
            attachment = self.api.attachment_create(
                self.context, volume, volume.volume_attachment[0].instance_uuid, connector, mode)
        else:
            attachment = self.api.attachment_create(self.context, volume, str(uuid.uuid4()),
                                                    attach_mode=mode)
            self.api.attachment_update(self.context, attachment, connector)
        db.volume_attachment_update(self.context, attachment.id, {"attach_status": "attached"})
        db.volume_update(self.context, volume.id, {"status": "in-use", "attach_status": "attached"})
        volume.refresh()
        return attachment.connection_info

    def detach_volume(self, volume: objects.Volume, connection: dict[str, Any]) -> None:
        volume.refresh()
        self.manager.attachment_delete(self.context, connection["attachment_id"], volume)
        db.volume_detached(self.context, volume.id, connection["attachment_id"])
        volume.refresh()

    def add_snapshot_row(self, volume: objects.Volume, **fields: Any) -> objects.Snapshot:
        snapshot = objects.Snapshot(**self.owner, volume_id=volume.id, volume_size=volume.size,
                                    volume_type_id=volume.volume_type_id, status="creating",
                                    **fields)
        snapshot.create()
        return objects.Snapshot.get_by_id(self.context, snapshot.id)

    def create_snapshot(self, volume: objects.Volume) -> objects.Snapshot:
        snapshot = self.add_snapshot_row(volume)
        self.manager.create_snapshot(self.context, snapshot)
        return snapshot

    def add_group_row(self, **fields: Any) -> objects.Group:
        group_type = db.group_type_create(self.context, {
            "name": str(uuid.uuid4()),
            "group_specs": {"consistent_group_snapshot_enabled": "<is> True"}})
        group = objects.Group(**self.owner, host=POOL, status="creating", availability_zone="nova",
                              group_type_id=group_type["id"],
                              volume_type_ids=[self.default_type_id], **fields)
        group.create()
        return group
