"""Credentials and attachment secrets."""

import json
import stat
import tomllib
from urllib.parse import urlsplit

import nbd
import pytest

from harness.client import Client
from harness.cluster import run_caldera
from harness.load import create_populated_volume, run_tool


def test_client_of_another_cluster_is_refused(cluster, scratch_directory):
    run_caldera("credentials", "create", "--dir", scratch_directory, "admin")
    addresses = tomllib.loads((cluster.directory / "client.toml").read_text())["metadata_addresses"]
    config = scratch_directory / "client.toml"
    config.write_text(f'credentials = "admin.pem"\nmetadata_addresses = {json.dumps(addresses)}\n')

    result = run_caldera("--config", config, "--timeout", 10, "volume", "create", "vm", "--size",
                         "1G", expected_status=1)

    assert "certificate" in result.stderr
    assert cluster.run_json("volume", "list") == []


def test_only_the_owner_can_read_credentials(cluster):
    paths = list(cluster.directory.glob("credentials/*"))
    assert paths
    for path in paths:
        assert stat.S_IMODE(path.stat().st_mode) & 0o077 == 0, path


def test_export_needs_its_exact_secret(cluster):
    uri = cluster.create_attached_volume("vm", "1M")
    server = f"nbd://{urlsplit(uri).netloc}"
    for wrong_uri in (server, f"{server}/vm", uri[:-1], uri[:-1] + "01"[uri[-1] == "0"]):
        with pytest.raises(nbd.Error):
            Client(wrong_uri)


def test_logs_and_listings_reveal_no_secret(cluster):
    cluster.stop_all()
    for name in cluster.get_node_names():
        cluster.set_config_value(name, "log_level", "debug")
    cluster.start_all()
    old_uri = create_populated_volume(cluster).uri
    cluster.run("snapshot", "create", "vm@base")
    uris = [cluster.attach("vm", "--force"), cluster.attach("vm@base")]
    for uri in uris:
        Client(uri).read(0, 1)
    with pytest.raises(nbd.Error):
        Client(old_uri)

    texts = [*cluster.read_logs().values(), cluster.run_dev("counters", "--json")]
    texts += [run_tool("nbdinfo", "--list", f"nbd://{urlsplit(uri).netloc}") for uri in uris]
    for command in ("volume list", "volume info vm", "snapshot list", "node list", "status"):
        texts += [cluster.run(*command.split(), *option).stdout for option in ([], ["--json"])]
    for uri in [old_uri, *uris]:
        assert not [text for text in texts if uri[-16:] in text]
