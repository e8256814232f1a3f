"""The import of a file that another process writes through a memory mapping."""

import mmap
from concurrent.futures import ThreadPoolExecutor

from harness.client import BLOCK_SIZE, Client
from harness.cluster import MIB
from harness.known_issue import check_promise, expect_failure
from harness.scenarios import SMALL_CLUSTER


@expect_failure("a store to a dirty mapped page does not change the modification time")
def test_import_does_not_mix_versions_of_a_mapped_file(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    path = cluster.directory / "image.raw"
    path.write_bytes(b"a" * 32 * MIB)
    with (path.open("r+b") as file, mmap.mmap(file.fileno(), 0) as mapping,
          ThreadPoolExecutor() as executor):
        mapping[:8] = mapping[-8:] = bytes(8)
        command = executor.submit(cluster.run, "volume", "import", path, "vm", expected_status=None)
        version = 0
        while not command.done():
            version += 1
            mapping[:8] = mapping[-8:] = version.to_bytes(8, "little")

    if command.result().returncode != 0:
        assert "was modified" in command.result().stderr
        return
    client = Client(cluster.attach("vm"))
    first = int.from_bytes(client.read(0, BLOCK_SIZE)[:8], "little")
    last = int.from_bytes(client.read(client.size - BLOCK_SIZE, BLOCK_SIZE)[-8:], "little")
    check_promise(first - last in (0, 1), f"the volume has versions {first} and {last}")
