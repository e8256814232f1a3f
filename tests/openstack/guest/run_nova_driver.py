"""Usage: run_nova_driver.py FIRST_CONNECTION SECOND_CONNECTION

Runs in the guest. Each argument is Cinder's connection information of one volume, as JSON. Once
the device exists, the test extends the volume to 2 GiB.
"""

import json
import os
import sys
import time
from unittest import mock

import nova.conf
from nova import objects
from oslo_concurrency.processutils import ProcessExecutionError

objects.register_all()

from nova.virt import driver  # noqa: E402

nova.conf.CONF([], project="nova", default_config_files=[])
compute_driver = driver.load_compute_driver(None, "caldera.LibvirtDriver")
nova.conf.CONF.set_override("helper_command", "privsep-helper", "privsep_osbrick")
compute_driver._host = mock.Mock(**{"find_secret.return_value": None})  # No libvirtd runs.
first, second = ({"driver_volume_type": "caldera", "data": json.loads(text)}
                 for text in sys.argv[1:])
volume_driver = compute_driver._get_volume_driver(first)

for _ in range(2):
    volume_driver.connect_volume(first, None)
path = first["data"]["device_path"]
print(volume_driver.get_config(first, {"type": "disk", "dev": "vdb", "bus": "virtio"}).to_xml())

with open(path, "r+b", buffering=0) as device:
    while (size := volume_driver.extend_volume(first, None, 2 << 30)) != 2 << 30:
        time.sleep(0.1)
    os.pwrite(device.fileno(), b"last", size - 4)
    os.fsync(device.fileno())
    try:
        volume_driver.connect_volume(second, None)
        raise AssertionError("a device in use was replaced")
    except ProcessExecutionError as error:
        assert "is in use" in error.stderr, error

volume_driver.connect_volume(second, None)
with open(path, "r+b", buffering=0) as device:
    assert os.pread(device.fileno(), 4, size - 4) == b"last"
    volume_driver.disconnect_volume(second, None, force=True)
assert not os.path.lexists(path)
volume_driver.disconnect_volume(second, None)
