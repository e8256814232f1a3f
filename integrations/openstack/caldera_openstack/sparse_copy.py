"""Writes an image to a mapped device without its zeros. The NBD client of Linux 6.1 has no request
for zeros, so a plain copy stores the image's whole virtual size."""

import fcntl
import os
import struct

from cinder import utils
from eventlet import tpool

BLKDISCARD = 0x1277


def discard_device(device_path: str, size_bytes: int) -> None:
    with utils.temporary_chown(device_path), open(device_path, "r+b", buffering=0) as device:
        tpool.execute(fcntl.ioctl, device, BLKDISCARD, struct.pack("QQ", 0, size_bytes))


def copy_raw_image(image_path: str, device_path: str) -> None:
    """The device may have old data. A discarded range of a Caldera volume reads as zeros."""
    discard_device(device_path, os.path.getsize(image_path))
    utils.execute("qemu-img", "convert", "-n", "--target-is-zero", "-t", "none", "-f", "raw",
                  "-O", "raw", image_path, device_path, run_as_root=True)
