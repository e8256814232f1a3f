"""Usage: create_from_image.py CINDER_DIRECTORY

Runs in the guest. Creates two volumes from one image, and writes their names to the file `volumes`.
"""

import datetime
import sys
import uuid
from pathlib import Path
from unittest import mock

from cinder_service import CinderService

IMAGE = b"image" * 1024 * 512 + bytes(1024 * 1024)
IMAGE_ID = str(uuid.uuid4())
METADATA = {"id": IMAGE_ID, "size": len(IMAGE), "disk_format": "raw", "container_format": "bare",
            "status": "active", "updated_at": datetime.datetime(2024, 1, 1), "properties": {}}

glance = mock.Mock(spec=["show", "download", "get_location"], temp_images=None, **{
    "show.return_value": METADATA, "get_location.return_value": (None, None),
    "download.side_effect": lambda context, image_id, file: file.write(IMAGE)})
cinder = CinderService(Path(sys.argv[1]))
with mock.patch("cinder.image.glance.get_remote_image_service", return_value=(glance, IMAGE_ID)):
    volumes = [cinder.create_volume(IMAGE_ID, size=size) for size in (1, 2)]
assert glance.download.call_count == 1
Path("volumes").write_text(" ".join(volume.name for volume in volumes))
