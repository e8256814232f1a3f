"""The failures that the client reports instead of retrying."""

from pathlib import Path

import pytest

from caldera_openstack.api_client import ApiClient, ApiError
from harness.cluster import Cluster, run_caldera


def create_client(urls: list[str], credentials: Path, token_name: str = "admin") -> ApiClient:
    return ApiClient(urls, (credentials / "authority.crt").read_text(),
                     credentials / f"{token_name}.token", timeout_seconds=0)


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
