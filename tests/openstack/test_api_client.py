"""The failures that the client reports, and those that it retries."""

from pathlib import Path

import pytest

from caldera_openstack.api_client import ApiClient, ApiError
from harness import api
from harness.cluster import Cluster, run_caldera
from harness.scenarios import SMALL_CLUSTER
from harness.temporary import run_cluster
from harness.waiting import TIMEOUT_SECONDS


def create_client(urls: list[str], credentials: Path, token_name: str = "admin",
                  timeout_seconds: float = 0) -> ApiClient:
    return ApiClient(urls, (credentials / "authority.crt").read_text(),
                     credentials / f"{token_name}.token", timeout_seconds)


def test_error_has_the_code_of_the_api(cluster: Cluster, api_urls: list[str]) -> None:
    client = create_client(api_urls, cluster.directory / "credentials", "read-only")
    with pytest.raises(ApiError) as raised:
        client.call("POST", "/volumes", name="vm", size_bytes=512)
    assert raised.value.code == "forbidden"


def test_server_of_another_authority_is_refused(api_urls: list[str], tmp_path: Path) -> None:
    run_caldera("credentials", "create", "metadata-0", "--dir", tmp_path)
    with pytest.raises(ApiError, match="CERTIFICATE_VERIFY_FAILED"):
        create_client(api_urls, tmp_path).call("GET", "/status")


def test_url_without_tls_is_refused(cluster: Cluster, api_urls: list[str]) -> None:
    with pytest.raises(ValueError, match="https://HOST:PORT"):
        create_client([api_urls[0].replace("https", "http")], cluster.directory / "credentials")


def test_server_with_a_full_audit_disk_is_skipped() -> None:
    with run_cluster(**SMALL_CLUSTER) as cluster:
        cluster.set_config_value("metadata-0", "api_audit_log", "/dev/full")
        cluster.kill_nodes("metadata-0")
        cluster.start_nodes("metadata-0")
        urls = [api.ApiClient(cluster, node_name=f"metadata-{index}").url for index in range(2)]
        credentials = cluster.directory / "credentials"
        with pytest.raises(ApiError) as raised:
            create_client(urls[:1], credentials, timeout_seconds=TIMEOUT_SECONDS).call(
                "POST", "/volumes", name="refused", size_bytes=512)
        assert raised.value.code == "internal"

        client = create_client(urls, credentials, timeout_seconds=TIMEOUT_SECONDS)
        client.call("POST", "/volumes", name="vm", size_bytes=512)

        assert [volume["name"] for volume in client.call("GET", "/volumes")["items"]] == ["vm"]
