"""Expensive states of a volume, and the resources that a node uses."""

from pathlib import Path

from harness.client import BLOCK_SIZE


def write_scattered_blocks(client, block_count):
    for start in range(0, block_count, 500):
        for cookie in [client.begin_write(2 * index * BLOCK_SIZE, b"s" * BLOCK_SIZE)
                       for index in range(start, start + 500)]:
            client.wait_for_reply(cookie)


def read_process_file(cluster, name, file_name):
    return Path(f"/proc/{cluster.get_nodes()[name]['pid']}/{file_name}").read_text()
