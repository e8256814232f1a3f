"""The package's unit keeps a guest's connection when systemd restarts a killed relay."""

import os
import re

import pytest

from harness.systemd_guest import install_package, run_under_systemd

# qemu-nbd represents a gateway. The client has no reconnect-delay, like a libvirt domain.
SCRIPT = """
export PATH=/usr/bin HOME=/root
export_name=1-2-00000000000000000000000000000000
qemu-nbd --fork --persistent --shared=0 --socket=/run/gateway --export-name=$export_name \\
  --image-opts driver=null-co,size=1M
echo "nbd+unix:///$export_name?socket=/run/gateway" | caldera relay add --format qemu >/dev/null
config=(/var/lib/caldera-relay/*.json)
socket=${config%.json}.sock
name=${config##*/}
unit=caldera-relay@${name%.json}
coproc guest { qemu-io -f raw "nbd+unix:///1?socket=$socket" 2>&1; }
run_write() {
  echo "write 0 4k" >&"${guest[1]}"
  while read -r line <&"${guest[0]}" && [[ $line != *wrote* && $line != *fail* ]]; do :; done
  echo "$1: ${line##*> }, process $(systemctl show --value --property MainPID "$unit")."
}
run_write start
kill -KILL "$(systemctl show --value --property MainPID "$unit")"
run_write kill
caldera relay restart >/dev/null
run_write restart
"""


@pytest.mark.skipif(os.geteuid() != 0, reason="dpkg and useradd need root")
def test_connection_survives_restarts_of_the_unit(scratch_directory):
    output = run_under_systemd(install_package(scratch_directory), SCRIPT,
                               ("/bin/sh", "/usr/bin/qemu-io", "/usr/bin/qemu-nbd"))

    process_ids = re.findall(r"wrote 4096/4096 .*, process (\d+)\.", output)
    assert len(set(process_ids) - {"0"}) == 3, output
