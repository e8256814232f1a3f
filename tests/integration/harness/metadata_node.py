"""A metadata node that `caldera dev` does not manage."""

import contextlib
import json
import subprocess
from collections.abc import Iterator

from harness.cluster import BINARY, Cluster, run_caldera
from harness.waiting import TIMEOUT_SECONDS


@contextlib.contextmanager
def run_extra_metadata_node(cluster: Cluster, name: str,
                            index: int) -> Iterator[subprocess.Popen[bytes]]:
    """The node knows only the cluster's last metadata node. `index` selects its own address."""
    known_host = cluster.get_nodes()[cluster.get_node_names("metadata")[-1]]["host"]
    host = f"{known_host.rpartition('.')[0]}.{100 + index}"
    if not (cluster.directory / f"credentials/{name}.pem").exists():
        run_caldera("credentials", "create", name, "--role=metadata",
                    "--dir", cluster.directory / "credentials")
    config = {"name": name, "address": f"{host}:7400", "source_host": host, "data_dir": name,
              "credentials": f"credentials/{name}.pem",
              "metadata_addresses": [f"{known_host}:7400"]}
    path = cluster.directory / f"{name}.toml"
    path.write_text("".join(f"{key} = {json.dumps(value)}\n" for key, value in config.items()))
    (cluster.directory / "logs").mkdir(exist_ok=True)
    with (open(cluster.directory / f"logs/{name}.log", "a") as log,
          subprocess.Popen([BINARY, "run", "metadata", "--config", path], stderr=log) as process):
        try:
            yield process
        finally:
            process.terminate()
            process.wait(TIMEOUT_SECONDS)
