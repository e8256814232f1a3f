"""The only request with its idempotency key, while its volumes move between shards."""

import json
import uuid

from harness.api import ApiClient
from harness.cluster import MIB
from harness.load import repeat_in_background
from harness.scenarios import SMALL_CLUSTER

MAX_MOVE_COUNT = 40


def test_snapshot_of_several_volumes_succeeds_during_their_move(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER | {"shards": 2})
    names = [f"vm{index:02}" for index in range(64)]  # Four batches of a move.
    cluster.run("volume", "create", *names, "--size", MIB)
    api = ApiClient(cluster)
    refusals = []

    def create_snapshots() -> None:
        key = uuid.uuid4().hex
        response = api.send_request(
            "POST", "/v1/snapshots", json.dumps({"name": f"s{key}", "volumes": names[::16]}),
            {"Authorization": f"Bearer {api.token}", "Idempotency-Key": key})
        if response.status == 410:
            refusals.append(response.text)

    with repeat_in_background(create_snapshots):
        for index in range(MAX_MOVE_COUNT):
            cluster.run("volume", "move", *names, "--shard", 1 + index % 2)
            if refusals:
                break

    assert not refusals, f"first requests got 410: {refusals}"
