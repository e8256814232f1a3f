"""cinder-backup, which maps volumes with the connector."""

from cloud import Cloud, wait_for_cloud
from harness.client import Client, generate_data
from harness.cluster import GIB, MIB


def test_restored_volume_has_the_data_of_its_backup(cloud: Cloud) -> None:
    source_id, target_id = cloud.create_volume(), cloud.create_volume()
    data = generate_data(MIB, "backup")
    Client(cloud.cluster.attach(f"volume-{source_id}")).write(GIB - MIB, data)
    Client(cloud.cluster.attach(f"volume-{target_id}")).write(0, data)
    cloud.cluster.run("volume", "detach", f"volume-{source_id}", f"volume-{target_id}", "--force")

    backup = cloud.call_cinder("POST", "/backups", backup={"volume_id": source_id})["backup"]
    path = f"/backups/{backup['id']}"
    wait_for_cloud(lambda: cloud.call_cinder("GET", path)["backup"]["status"] != "creating",
                   "the backup ends")
    cloud.call_cinder("POST", f"{path}/restore", restore={"volume_id": target_id})
    cloud.wait_for_volume(target_id, "available")

    assert [cloud.cluster.get_clients(f"volume-{id}") for id in (source_id, target_id)] == [{}, {}]
    client = Client(cloud.cluster.attach(f"volume-{target_id}", "--read-only"))
    assert (client.read(0, MIB), client.read(GIB - MIB, MIB)) == (bytes(MIB), data)
    for volume_id in (source_id, target_id):
        cloud.call_cinder("DELETE", f"/volumes/{volume_id}")
