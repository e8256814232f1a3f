"""The Debian package, installed into a scratch root directory."""

import os
import shutil
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest

from conftest import create_directory
from harness.cluster import BINARY
from harness.markdown import find_dead_links
from harness.systemd_guest import install_package

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="dpkg and useradd need root")

ROLES = ("storage", "metadata", "gateway", "worker")


def run_program(*arguments: object, **options: object) -> str:
    return subprocess.check_output(list(map(str, arguments)), text=True, **options)


@pytest.fixture(scope="module")
def root() -> Iterator[Path]:
    with create_directory() as directory:
        yield install_package(directory)


def test_units_run_as_an_unprivileged_user(root: Path) -> None:
    (user,) = (root / "etc/passwd").read_text().splitlines()
    assert user.startswith("caldera:") and user.split(":")[2] != "0"
    for role in ROLES:
        unit = (root / f"lib/systemd/system/caldera-{role}@.service").read_text()
        assert "\nUser=caldera\n" in unit and f"=/usr/bin/caldera run {role} " in unit


def test_guests_have_their_disks_from_boot_to_shutdown(root: Path) -> None:
    units = root / "lib/systemd/system"
    for name in ("gateway@", "relay@", "relays"):
        unit = (units / f"caldera-{name}.service").read_text()
        assert "\nBefore=libvirtd.service libvirt-guests.service\n" in unit
    assert (units / "multi-user.target.wants/caldera-relays.service").exists()
    assert "\nRefuseManualStop=yes\n" in (units / "caldera-relay@.service").read_text()
    profile = (root / "etc/apparmor.d/local/abstractions/libvirt-qemu").read_text()
    assert profile.count("/var/lib/caldera-relay/*.sock rw,") == 1


def test_links_of_the_manual_resolve(root: Path) -> None:
    assert find_dead_links((root / "usr/share/doc/caldera").rglob("*.md")) == []


def test_executable_is_stripped_and_runs(root: Path) -> None:
    assert ".symtab" not in run_program("readelf", "--sections", root / "usr/bin/caldera")
    assert run_program(root / "usr/bin/caldera", "--version") == run_program(BINARY, "--version")


def test_package_depends_on_the_shared_openssl_libraries(root: Path) -> None:
    dynamic_section = run_program("readelf", "--dynamic", root / "usr/bin/caldera")
    assert "[libssl.so.3]" in dynamic_section and "[libcrypto.so.3]" in dynamic_section
    assert "libssl3" in run_program("dpkg-query", f"--root={root}", "--show",
                                    "--showformat=${Depends}", "caldera").split()


@pytest.mark.parametrize("role", ROLES)
def test_example_configuration_is_valid(root: Path, scratch_directory: Path, role: str) -> None:
    """The node creates its pid file after validation, and before it opens a disk or a socket."""
    binary = root / "usr/bin/caldera"
    run_program(binary, "credentials", "create", f"{role}-0", "--dir", scratch_directory)
    config = shutil.copy(root / f"usr/share/doc/caldera/examples/{role}.toml", scratch_directory)
    with open(config, "a") as file:
        file.write('pid_file = "admin.token/node.pid"\n')
    result = subprocess.run([binary, "run", role, "--config", config], capture_output=True,
                            text=True)
    assert result.returncode == 1 and "admin.token" in result.stderr, result.stderr


@pytest.mark.parametrize("line, expected", [
    ("vol", ["volume", "volume-group"]), ("--json volume re", ["resize", "rename"]),
    ("volume attach vm --forc", ["--force"]), ("--config ", [])])
def test_shell_completion(root: Path, line: str, expected: list[str]) -> None:
    script = ('source "$0"; COMP_WORDS=("$@"); COMP_CWORD=$(($# - 1)); '
              '_caldera_complete_word "$1"; echo "${COMPREPLY[@]}"')
    output = run_program("bash", "-c", script,
                         root / "usr/share/bash-completion/completions/caldera",
                         root / "usr/bin/caldera", *line.split(" "))
    assert output.split() == expected
