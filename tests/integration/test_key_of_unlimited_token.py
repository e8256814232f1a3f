"""A token with a prefix uses an idempotency key that a token without one has used."""

import json

import pytest

from harness.api import ApiClient
from harness.cluster import MIB
from harness.scenarios import SMALL_CLUSTER
from test_api_tokens import create_client


@pytest.mark.parametrize("first_options", [["--prefix", "a"], []],
                         ids=["other-prefix", "no-prefix"])
def test_equal_request_in_another_set_of_keys_applies(start_cluster, first_options):
    def create_volume(api: ApiClient) -> int:
        headers = {"Authorization": f"Bearer {api.token}", "Idempotency-Key": "create-a-1"}
        body = json.dumps({"name": "a-1", "size_bytes": MIB})
        return api.send_request("POST", "/v1/volumes", body, headers).status

    cluster = start_cluster(**SMALL_CLUSTER)
    assert create_volume(create_client(cluster, "first", *first_options)) == 204
    cluster.run("volume", "delete", "a-1", "--yes")

    assert create_volume(create_client(cluster, "tenant", "--prefix", "a-")) == 204

    assert cluster.run_json("volume", "list"), "the response is 204, and no volume exists"
