"""The driver under Cinder's volume manager. An NBD client stands for the compute host."""

import concurrent.futures
import uuid
from typing import Any
from unittest import mock

import nbd
import pytest
from cinder import exception, objects
from cinder.volume import volume_utils
from oslo_concurrency import processutils
from oslo_utils import strutils

from cinder_service import POOL, CinderService
from harness.client import Client, expect_nbd_error
from harness.cluster import GIB, MIB, Cluster
from harness.known_issue import check_promise, expect_failure
from harness.waiting import wait_until


def get_info(cluster: Cluster, volume: objects.Volume) -> dict[str, Any]:
    return cluster.run_json("volume", "info", volume.name)


def list_volume_names(cluster: Cluster) -> set[str]:
    return {volume["name"] for volume in cluster.run_json("volume", "list")}


def write_text(cinder: CinderService, volume: objects.Volume, text: bytes) -> None:
    connection = cinder.attach_volume(volume, "compute-0")
    Client(connection["uri_secret"]).write(0, text.ljust(16))
    cinder.detach_volume(volume, connection)


def read_text(cinder: CinderService, volume: objects.Volume) -> bytes:
    connection = cinder.attach_volume(volume, "compute-0", "ro")
    text = Client(connection["uri_secret"]).read(0, 16)
    cinder.detach_volume(volume, connection)
    return bytes(text).rstrip()


def get_service_connector(host: str) -> dict[str, Any]:
    return volume_utils.brick_get_connector_properties() | {"host": host}


def assert_revoked(connection: dict[str, Any]) -> None:
    with pytest.raises(nbd.Error, match="policy"):
        Client(connection["uri_secret"])


def test_volume_is_created_extended_and_deleted(cinder: CinderService, cluster: Cluster) -> None:
    volume = cinder.create_volume(size=2)
    assert get_info(cluster, volume)["size_bytes"] == 2 * GIB
    cinder.extend_volume(volume, 3)
    assert get_info(cluster, volume)["size_bytes"] == 3 * GIB
    cinder.delete_volume(volume)
    assert volume.name not in list_volume_names(cluster)


def test_deletion_of_absent_objects_succeeds(cinder: CinderService) -> None:
    volume = cinder.add_volume_row(status="error")
    cinder.manager.driver.delete_snapshot(cinder.add_snapshot_row(volume))
    cinder.manager.driver.terminate_connection(volume, {"host": "compute-0"})
    cinder.manager.driver.delete_volume(volume)


def test_deletion_refuses_a_writer_and_revokes_an_idle_client(cinder: CinderService,
                                                              cluster: Cluster) -> None:
    volume = cinder.create_volume()
    client = Client(cluster.attach(volume.name))
    client.write(0, b"in use")
    with pytest.raises(exception.VolumeIsBusy):
        cinder.manager.driver.delete_volume(volume)
    client.write(0, b"still in use")
    client.handle.shutdown()
    cinder.delete_volume(volume)
    assert volume.name not in list_volume_names(cluster)


def test_clones_outlive_their_sources(cinder: CinderService, cluster: Cluster) -> None:
    source = cinder.create_volume()
    write_text(cinder, source, b"first")
    snapshot = cinder.create_snapshot(source)
    write_text(cinder, source, b"second")

    clones = [cinder.create_volume(snapshot_id=snapshot.id, size=2),
              cinder.create_volume(source_volid=source.id, size=3)]
    cinder.manager.delete_snapshot(cinder.context, snapshot)
    assert cluster.run_json("snapshot", "list", source.name) == []
    cinder.delete_volume(source)

    assert [read_text(cinder, clone) for clone in clones] == [b"first", b"second"]
    assert [get_info(cluster, clone)["size_bytes"] for clone in clones] == [2 * GIB, 3 * GIB]


def test_revert_restores_the_data_and_keeps_the_size(cinder: CinderService,
                                                     cluster: Cluster) -> None:
    volume = cinder.create_volume()
    write_text(cinder, volume, b"first")
    snapshot = cinder.create_snapshot(volume)
    cinder.extend_volume(volume, 2)
    write_text(cinder, volume, b"second")

    for row, status in ((volume, "reverting"), (snapshot, "restoring")):
        row.status = status
        row.save()
    cinder.manager.revert_to_snapshot(cinder.context, volume, snapshot)

    assert read_text(cinder, volume) == b"first"
    assert get_info(cluster, volume)["size_bytes"] == 2 * GIB


def test_former_host_loses_its_access(cinder: CinderService, cluster: Cluster) -> None:
    """As in an evacuation: the former host never closes the volume."""
    volume = cinder.create_volume()
    connections = [cinder.attach_volume(volume, host) for host in ("compute-0", "compute-1")]
    former, current = (Client(connection["uri_secret"]) for connection in connections)
    former.write(0, b"former")
    cookie = current.begin_write(0, b"current")
    wait_until(lambda: current.poll_reply(cookie, 0.1)
               or get_info(cluster, volume)["clients"][1]["is_waiting"], "the second write waits")

    cinder.detach_volume(volume, connections[0])

    current.wait_for_reply(cookie)
    with expect_nbd_error("EPERM"):
        former.write(0, b"late")
    with expect_nbd_error("EPERM"):
        former.read(0, 7)
    assert_revoked(connections[0])
    assert current.read(0, 7) == b"current"
    assert [client["host"] for client in get_info(cluster, volume)["clients"]] == ["compute-1"]


def test_host_keeps_its_access_until_its_last_detach(cinder: CinderService,
                                                     cluster: Cluster) -> None:
    volume = cinder.create_volume()
    first, second = (cinder.attach_volume(volume, "compute-0") for _ in range(2))
    cinder.detach_volume(volume, first)
    # A connection of Cinder itself, as for the upload of an attached volume.
    connector = get_service_connector("compute-0")
    connection = cinder.manager.initialize_connection(cinder.context, volume, connector)
    cinder.manager.terminate_connection(cinder.context, volume.id, connector)
    assert_revoked(connection["data"])
    Client(second["uri_secret"]).write(0, b"data")

    cinder.detach_volume(volume, second)
    assert get_info(cluster, volume)["gateway"] is None


def test_forced_detach_revokes_all_hosts(cinder: CinderService) -> None:
    volume = cinder.create_volume()
    connections = [cinder.attach_volume(volume, host) for host in ("compute-0", "compute-1")]
    writer = Client(connections[0]["uri_secret"])
    writer.write(0, b"data")
    cinder.manager.terminate_connection(cinder.context, volume.id, None, force=True)
    for connection in connections:
        assert_revoked(connection)


def test_forced_detach_with_a_connector_revokes_its_host(cinder: CinderService) -> None:
    """The administrator's connector lacks the keys that Nova and Cinder add to the stored one."""
    volume = cinder.create_volume()
    dead, other = (cinder.attach_volume(volume, host) for host in ("compute-0", "compute-1"))
    owner = Client(dead["uri_secret"])
    owner.write(0, b"former")
    cinder.manager.terminate_connection(cinder.context, volume.id, {"host": "compute-0"})
    assert_revoked(dead)
    Client(other["uri_secret"]).write(0, b"current")


@pytest.mark.parametrize("status", ["downloading", "error_restoring"])
def test_volume_is_deleted_after_its_copy_was_interrupted(cinder: CinderService, cluster: Cluster,
                                                          status: str) -> None:
    volume = cinder.create_volume()
    connection = cinder.manager.initialize_connection(cinder.context, volume,
                                                      volume_utils.brick_get_connector_properties())
    device = Client(connection["data"]["uri_secret"])  # It outlives the service.
    device.write(0, b"partial image")
    volume.status = status
    volume.save()
    with mock.patch("caldera_openstack.connector.CalderaConnector._remove_device") as remove_device:
        cinder.manager._do_cleanup(cinder.context, volume)
    if status == "downloading":
        remove_device.assert_called_once_with({"name": volume.name})
        assert_revoked(connection["data"])
    cinder.delete_volume(volume)
    assert volume.name not in list_volume_names(cluster)


def test_migration_through_an_encryptor_copies_zeros(cinder: CinderService, tmp_path) -> None:
    """The files stand for dm-crypt devices, whose unwritten ranges decrypt to random bytes."""
    source, destination = tmp_path / "source", tmp_path / "destination"
    contents = b"a" * MIB + bytes(2 * MIB) + b"b" * MIB
    source.write_bytes(contents)
    destination.write_bytes(b"?" * len(contents))
    volume = cinder.create_volume()
    execute = processutils.execute

    def execute_on_devices(*arguments: str, **options: Any) -> Any:
        """dd truncates a file, but not a device."""
        return execute(*arguments, "conv=notrunc", **options | {"run_as_root": False})

    with (mock.patch.object(cinder.manager, "_attach_volume", side_effect=[
              {"device": {"path": str(path)}} for path in (destination, source)]),
          mock.patch.object(cinder.manager, "_detach_volume"),
          mock.patch.object(volume_utils, "brick_get_connector_properties"),
          mock.patch.object(processutils, "execute", execute_on_devices),
          mock.patch("cinder.volume.rpcapi.VolumeAPI.get_capabilities",
                     return_value=cinder.manager.get_capabilities(cinder.context, True))):
        cinder.manager._copy_volume_data(cinder.context, volume, volume)
    assert destination.read_bytes() == contents


def test_group_of_350_volumes_gets_a_snapshot(cinder: CinderService, cluster: Cluster) -> None:
    names = [f"volume-{uuid.uuid4()}" for _ in range(350)]
    cluster.run("volume", "create", *names, "--size", MIB)
    snapshot_name = f"group-snapshot-{uuid.uuid4()}"
    cinder.manager.driver._create_snapshots(names, snapshot_name)
    assert {snapshot["volume"] for snapshot in cluster.run_json("snapshot", "list")
            if snapshot["name"] == snapshot_name} == set(names)


def test_read_only_attachment_cannot_write(cinder: CinderService) -> None:
    connection = cinder.attach_volume(cinder.create_volume(), "compute-0", "ro")
    with expect_nbd_error("EPERM"):
        Client(connection["uri_secret"]).write(0, b"data")


def test_logs_mask_the_uri(cinder: CinderService) -> None:
    connection = cinder.attach_volume(cinder.create_volume(), "compute-0")
    assert "nbd://" not in str(strutils.mask_dict_password(connection))
    assert "nbd://" not in strutils.mask_password(str(connection))


def test_limits_follow_the_volume_type(cinder: CinderService, cluster: Cluster) -> None:
    limits = {"iops": 3000, "bytes_per_second": 125 * MIB, "burst_seconds": 10}
    type_id = cinder.create_volume_type(total_iops_sec="3000", total_bytes_sec=str(125 * MIB),
                                        burst_seconds="10")
    volume = cinder.create_volume(volume_type_id=type_id)
    clone = cinder.create_volume(volume_type_id=type_id, source_volid=volume.id)
    assert [get_info(cluster, row)["limits"] for row in (volume, clone)] == [limits, limits]

    front_end_type_id = cinder.create_volume_type(consumer="front-end", total_iops_sec="100")
    cinder.manager.retype(cinder.context, volume, front_end_type_id, {"host": POOL})
    assert get_info(cluster, volume)["limits"] == {"iops": 0, "bytes_per_second": 0,
                                                   "burst_seconds": 1}


def test_invalid_limit_creates_nothing(cinder: CinderService, cluster: Cluster) -> None:
    names = list_volume_names(cluster)
    with pytest.raises(exception.InvalidQoSSpecs, match="total_iops_sec"):
        cinder.create_volume(volume_type_id=cinder.create_volume_type(total_iops_sec="3k"))
    assert list_volume_names(cluster) == names


def test_groups_are_snapshotted_and_cloned(cinder: CinderService, cluster: Cluster) -> None:
    group = cinder.add_group_row()
    cinder.manager.create_group(cinder.context, group)
    volumes = [cinder.add_volume_row(group_id=group.id, status="available") for _ in range(2)]
    for index, volume in enumerate(volumes):
        cluster.run("volume", "create", volume.name, "--size=1G", f"--for-gateway=gateway-{index}")
        write_text(cinder, volume, b"old %d" % (index + 1))
    assert len({get_info(cluster, volume)["shard"] for volume in volumes}) == 2
    group_snapshot = objects.GroupSnapshot(**cinder.owner, group_id=group.id, status="creating",
                                           group_type_id=group.group_type_id)
    group_snapshot.create()
    snapshots = [cinder.add_snapshot_row(volume, group_snapshot_id=group_snapshot.id)
                 for volume in volumes]
    cinder.manager.create_group_snapshot(cinder.context, group_snapshot)
    for number, volume in enumerate(volumes, 1):
        write_text(cinder, volume, b"new %d" % number)

    restored_group = cinder.add_group_row(group_snapshot_id=group_snapshot.id)
    restored = [cinder.add_volume_row(group_id=restored_group.id, snapshot_id=snapshot.id)
                for snapshot in snapshots]
    cinder.manager.create_group_from_src(cinder.context, restored_group, group_snapshot)
    cloned_group = cinder.add_group_row(source_group_id=group.id)
    clones = [cinder.add_volume_row(group_id=cloned_group.id, source_volid=volume.id)
              for volume in volumes]
    cinder.manager.create_group_from_src(cinder.context, cloned_group, source_group=group)
    cinder.manager.delete_group_snapshot(cinder.context, group_snapshot)
    assert not any(get_info(cluster, volume)["snapshot_count"] for volume in volumes)
    cinder.manager.delete_group(cinder.context, group)

    assert not list_volume_names(cluster) & {volume.name for volume in volumes}
    for prefix, copies in ((b"old", restored), (b"new", clones)):
        for number, volume in enumerate(copies, 1):
            volume.refresh()
            assert read_text(cinder, volume) == b"%s %d" % (prefix, number)


def test_deletion_of_an_interrupted_group_clone_removes_its_snapshots(cinder: CinderService,
                                                                      cluster: Cluster) -> None:
    source_group = cinder.add_group_row()
    source = cinder.create_volume()
    group = cinder.add_group_row(source_group_id=source_group.id)
    cinder.add_volume_row(group_id=group.id, source_volid=source.id, status="error")
    cluster.run("snapshot", "create", f"{source.name}@source-of-{group.id}")

    cinder.manager.delete_group(cinder.context, group)

    assert get_info(cluster, source)["snapshot_count"] == 0


def test_capacity_is_reported(cinder: CinderService, cluster: Cluster) -> None:
    statistics = cinder.manager.driver.get_volume_stats(refresh=True)
    usable_gib = cluster.get_status()["raw_capacity_bytes"] * 8 / 11 / GIB
    assert statistics["total_capacity_gb"] == pytest.approx(usable_gib, abs=0.01)
    assert usable_gib / 2 < statistics["free_capacity_gb"] <= statistics["total_capacity_gb"]
    assert statistics["backend_state"] == "up"


def test_burst_of_calls_survives_the_loss_of_an_api_server(cinder: CinderService,
                                                           cluster: Cluster) -> None:
    volumes = [objects.Volume(id=str(uuid.uuid4()), _name_id=None, size=1, volume_type_id=None)
               for _ in range(500)]
    with concurrent.futures.ThreadPoolExecutor(len(volumes)) as pool:
        results = pool.map(cinder.manager.driver.create_volume, volumes)
        next(results)
        cluster.kill_nodes("metadata-0")
        list(results)
    cluster.start_nodes("metadata-0")
    assert {volume.name for volume in volumes} <= list_volume_names(cluster)


@pytest.mark.parametrize("has_written", [True, False])
def test_attach_keeps_the_client_of_an_image_copy(cinder: CinderService, has_written: bool) -> None:
    """Cinder's reservation overwrites the status `downloading`."""
    volume = cinder.create_volume()
    volume.status = "downloading"
    volume.save()
    connection = cinder.manager.initialize_connection(cinder.context, volume,
                                                      get_service_connector("controller"))
    device = Client(connection["data"]["uri_secret"])
    if has_written:
        device.write(0, b"first part")

    cinder.attach_volume(volume, "compute-0")

    device.write(MIB, b"last part")


@expect_failure("Cinder's cleanup of an upload does not call the driver", is_strict=True)
@pytest.mark.parametrize("is_attached", [True, False])
def test_failed_upload_leaves_no_writable_client(cinder: CinderService, cluster: Cluster,
                                                 is_attached: bool) -> None:
    """Its device would become the owner at the instance's hard reboot."""
    volume = cinder.create_volume()
    if is_attached:
        cinder.attach_volume(volume, "compute-0")
    volume.status = "uploading"
    volume.save()
    cinder.manager.initialize_connection(cinder.context, volume,
                                         volume_utils.brick_get_connector_properties())

    cinder.manager._do_cleanup(cinder.context, volume)
    if not is_attached:
        cinder.attach_volume(volume, "compute-0")

    hosts = [client["host"] for client in get_info(cluster, volume)["clients"]
             if not client["is_read_only"]]
    check_promise(hosts == ["compute-0"], f"the writable clients are those of {hosts}")
