"""What the package's units let a node read, under systemd."""

import os
import re
import shutil

import pytest

from harness.cluster import run_caldera
from harness.systemd_guest import install_package, run_package_installation, run_under_systemd
from test_upgrade_commands import INVENTORY, SOCKET_PATH

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="dpkg and useradd need root")

RUNNING_NAMES = ["metadata-0", "storage-0", "gateway-0"]
PROBED_NAMES = ["storage-1", "worker-0", "metadata-1"]
# Prints the secrets that it can open, directly or through the process of another node.
PROBE = """
paths=(/etc/caldera/*.{pem,token} /var/{lib,log}/caldera/*/*)
for process in /proc/[0-9]*; do
  if [[ $(<$process/comm) == caldera ]]; then
    paths+=($process/mem $process/root/etc/caldera/*.pem)
  fi
done
for path in "${paths[@]}"; do
  : <"$path" && readable+=" $path"
done
echo "$1 reads:$readable;"
"""
PROBE_SETTINGS = """[Service]
Type=oneshot
Restart=no
ExecStart=
ExecStart=/usr/bin/bash /probe %i
StandardOutput=append:/probe.out
"""


def format_units(names):
    return " ".join(f"caldera-{name.partition('-')[0]}@{name}" for name in names)


SCRIPT = f"""
systemctl start {format_units(RUNNING_NAMES)}
for path in /var/lib/caldera/{{metadata,storage}}-0/disk {SOCKET_PATH}; do
  for _ in {{1..300}}; do [[ -e $path ]] || sleep 0.2; done
  [[ -e $path ]] && echo "created $path"
done
for unit in {format_units(PROBED_NAMES)}; do systemctl start $unit; done
echo "$(</probe.out)"
echo states: $(systemctl is-active {format_units(RUNNING_NAMES)}).
sleep 1  # The serial port is buffered.
"""


def test_node_of_an_upgraded_installation_reads_only_its_own_secrets(scratch_directory):
    root = install_package(scratch_directory)
    (root / "inventory").write_text(
        "\n".join(INVENTORY).replace("127.1.0.1:7400", "127.1.0.1:7400 api_address=127.1.0.1:7480"))
    run_caldera("cluster", "init", root / "inventory", "--dir", scratch_directory / "cluster")
    user_id, group_id = map(int, (root / "etc/passwd").read_text().split(":")[2:4])
    for source in scratch_directory.glob("cluster/hosts/*/*"):  # As the manual of 0.3.0 has it.
        path = shutil.copy(source, root / "etc/caldera")
        os.chown(path, 0, group_id)
        os.chmod(path, 0o640)
    (root / "probe").write_text(PROBE)
    for unit in format_units(PROBED_NAMES).split():
        (root / f"etc/systemd/system/{unit}.service.d").mkdir(parents=True)
        (root / f"etc/systemd/system/{unit}.service.d/probe.conf").write_text(PROBE_SETTINGS)

    run_package_installation(root)
    output = run_under_systemd(root, SCRIPT)

    assert output.count("created /") == 3 and "states: active active active." in output
    assert dict(re.findall(r"(\S+) reads: (.*);", output.replace(" /etc/caldera/", " "))) == {
        "storage-1": "storage-1.pem", "worker-0": "worker-0.pem",
        "metadata-1": "metadata-1.pem admin.token read-only.token"}
    assert {(path.stat().st_uid, path.stat().st_mode & 0o777)
            for path in root.glob("etc/caldera/*") if path.suffix != ".toml"} == {(user_id, 0o400)}
