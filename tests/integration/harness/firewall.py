"""Partitions between the loopback addresses of a local cluster. Needs root."""

import contextlib
import os
import subprocess
import uuid
from collections.abc import Iterable, Iterator

from harness.cluster import Cluster
from harness.gateway_group import NBD_PORT

CAN_PARTITION = os.geteuid() == 0


@contextlib.contextmanager
def drop_matching_packets(*conditions: str, verdict: str = "drop") -> Iterator[None]:
    table = f"caldera_test_{uuid.uuid4().hex}"
    subprocess.run(["nft", "-f", "-"], check=True, text=True, input=f"""
        table ip {table} {{
            chain input {{
                type filter hook input priority 0;
                {"; ".join(f"{condition} {verdict}" for condition in conditions)}
            }}
        }}""")
    try:
        yield
    finally:
        subprocess.run(["nft", "delete", "table", "ip", table], check=True)


def drop_packets(cluster: Cluster, senders: Iterable[str],
                 receivers: Iterable[str]) -> contextlib.AbstractContextManager[None]:
    """Drops one direction. Clients connect from 127.0.0.1, so they still reach every node."""
    nodes = cluster.get_nodes()
    sources, destinations = (", ".join(nodes[name]["host"] for name in names)
                             for names in (senders, receivers))
    return drop_matching_packets(f"ip saddr {{ {sources} }} ip daddr {{ {destinations} }}")


def drop_nbd_resets(cluster: Cluster, gateway: str) -> contextlib.AbstractContextManager[None]:
    """Keeps a gateway's clients from learning that their connections have ended."""
    host = cluster.get_nodes()[gateway]["host"]
    return drop_matching_packets(f"ip saddr {host} tcp sport {NBD_PORT} tcp flags & (fin|rst) != 0")
