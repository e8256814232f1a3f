"""A guest keeps its data through each operation of Nova. The tests share one instance."""

from collections.abc import Iterator

import pytest

from cloud import Cloud, wait_for_cloud
from guest_image import BLOCK_SIZE
from harness.cluster import GIB
from harness.gateway_group import find_holder
from instance import Instance

LIVE_MIGRATION = {"os-migrateLive": {"host": None, "block_migration": "auto"}}


@pytest.fixture(scope="module")
def instance(cloud: Cloud) -> Iterator[Instance]:
    image_id = cloud.create_guest_image("writer", writes_records=True)
    instance = Instance(cloud, cloud.create_volume(imageRef=image_id))
    instance.wait_until_active()
    instance.wait_for_commits()
    yield instance
    instance.delete()
    assert instance.list_client_hosts() == []
    cloud.call_cinder("DELETE", f"/volumes/{instance.volume_id}")


def check_instance(instance: Instance, expected_host: str) -> None:
    assert instance.wait_until_active() == expected_host
    instance.wait_for_commits()
    instance.check_volume()
    wait_for_cloud(lambda: instance.list_client_hosts() == [expected_host],
                   f"only {expected_host} has a client")
    for host in instance.cloud.compute_hosts.values():
        assert (instance.volume_name in host.run("caldera device list")) == (
            host.name == expected_host)


def find_other_host(instance: Instance) -> str:
    (name,) = instance.cloud.compute_hosts.keys() - {instance.wait_until_active()}
    return name


def start_migration(instance: Instance, action: dict[str, object]) -> None:
    previous_count = len(instance.list_migrations())
    instance.run_action(**action)
    wait_for_cloud(lambda: len(instance.list_migrations()) > previous_count, "it is recorded")


def wait_for_migration(instance: Instance, *expected_statuses: str) -> None:
    wait_for_cloud(lambda: instance.list_migrations()[0]["status"] in (
        "cancelled", "completed", "done", "error", "failed"), "the migration ends")
    assert instance.list_migrations()[0]["status"] in expected_statuses


def test_live_migration_in_both_directions(instance: Instance) -> None:
    for _ in range(2):
        destination = find_other_host(instance)
        start_migration(instance, LIVE_MIGRATION)
        wait_for_migration(instance, "completed")
        check_instance(instance, destination)


def test_cancelled_migration(cloud: Cloud, instance: Instance) -> None:
    source = cloud.compute_hosts[instance.wait_until_active()]
    source.run("virsh migrate-setspeed $(virsh list --name) 1")  # In MiB/s.
    start_migration(instance, LIVE_MIGRATION)
    wait_for_cloud(lambda: "Data processed" in source.run(
        "virsh domjobinfo $(virsh list --name)", None), "memory is being copied")
    assert len(instance.list_client_hosts()) == 2
    cloud.call_nova("DELETE", f"{instance.path}/migrations/{instance.list_migrations()[0]['id']}")
    # QEMU 7.2 may report the socket that its cancellation has closed as a failure.
    wait_for_migration(instance, "cancelled", "failed")
    check_instance(instance, source.name)


def test_extension(cloud: Cloud, instance: Instance) -> None:
    cloud.call_cinder("POST", f"/volumes/{instance.volume_id}/action",
                      **{"os-extend": {"new_size": 2}})
    wait_for_cloud(lambda: 2 * GIB // BLOCK_SIZE in instance.find_console_numbers("block_count"),
                   "the guest writes and verifies its new last block")
    check_instance(instance, instance.wait_until_active())


def test_death_of_the_gateway(cloud: Cloud, instance: Instance) -> None:
    holder = find_holder(cloud.cluster, instance.volume_name)
    cloud.cluster.kill_nodes(holder)
    try:
        check_instance(instance, instance.wait_until_active())
    finally:
        cloud.cluster.start_nodes(holder)


def test_evacuation(cloud: Cloud, instance: Instance) -> None:
    source = cloud.compute_hosts[instance.wait_until_active()]
    destination = find_other_host(instance)
    instance.wait_for_commits()
    source.cut_power()
    (service,) = cloud.call_nova("GET", f"/os-services?host={source.name}")["services"]
    cloud.call_nova("PUT", f"/os-services/{service['id']}", forced_down=True)
    del cloud.compute_hosts[source.name]
    start_migration(instance, {"evacuate": {}})
    wait_for_migration(instance, "done")

    (recovered_count,) = wait_for_cloud(lambda: instance.find_console_numbers("recovered"),
                                        "the guest reads its records")
    assert recovered_count >= instance.committed_count
    check_instance(instance, destination)
