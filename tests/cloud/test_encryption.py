"""An encrypted volume type, with its keys in Barbican."""

import mmap
import random

from cloud import Cloud, wait_for_cloud
from harness.client import Client
from harness.cluster import KIB
from instance import Instance

DIGIT_COUNT = 32


def generate_number() -> bytes:
    return "".join(random.choices("123456789", k=DIGIT_COUNT)).encode()


def is_on_a_storage_disk(cloud: Cloud, text: bytes) -> bool:
    for path in cloud.cluster.directory.glob("storage-*/disk"):
        with open(path, "rb") as disk, mmap.mmap(disk.fileno(), 0, prot=mmap.PROT_READ) as data:
            if data.find(text) >= 0:
                return True
    return False


def test_no_plaintext_of_cinder_or_a_guest_reaches_a_storage_disk(cloud: Cloud) -> None:
    number, unencrypted_number = generate_number(), generate_number()
    image_path = cloud.directory / "number"
    image_path.write_bytes(number * (64 * KIB // DIGIT_COUNT))
    image_id = cloud.upload_image(image_path)
    volume_type = cloud.call_cinder("POST", "/types", volume_type={"name": number.decode()})
    type_id = volume_type["volume_type"]["id"]
    cloud.call_cinder("POST", f"/types/{type_id}/encryption", encryption={
        "provider": "luks", "control_location": "front-end", "cipher": "aes-xts-plain64",
        "key_size": 256})
    volume_id = cloud.create_volume(volume_type=type_id, imageRef=image_id)
    instance = Instance(cloud, cloud.create_volume(imageRef=cloud.create_guest_image("reversal")))
    instance.wait_until_active()

    cloud.call_nova("POST", f"{instance.path}/os-volume_attachments",
                    volumeAttachment={"volumeId": volume_id})
    assert wait_for_cloud(lambda: instance.find_console_numbers("reversed"),
                          "the guest reads and writes the volume") == [int(number)]

    Client(cloud.cluster.attach("probe")).write(0, unencrypted_number * 128)
    assert is_on_a_storage_disk(cloud, unencrypted_number)
    assert not is_on_a_storage_disk(cloud, number)
    assert not is_on_a_storage_disk(cloud, number[::-1])
    cloud.call_nova("DELETE", f"{instance.path}/os-volume_attachments/{volume_id}")
    cloud.wait_for_volume(volume_id, "available")
    assert cloud.cluster.get_clients(f"volume-{volume_id}") == {}
    instance.delete()
