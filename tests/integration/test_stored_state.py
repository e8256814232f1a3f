"""Opens the disks that an earlier build wrote. docs/testing.md says when to regenerate them."""

import json

from harness.client import Client, ModelClient
from harness.cluster import Cluster
from harness.stored_state import MANIFEST_PATH, compute_digest, extract_archive


def read_digests(cluster: Cluster) -> dict[str, str]:
    names = [volume["name"] for volume in cluster.run_json("volume", "list")]
    names += [f"{snapshot['volume']}@{snapshot['name']}"
              for snapshot in cluster.run_json("snapshot", "list")]
    return {name: compute_digest(Client(cluster.attach(name)).read_all()) for name in names}


def test_stored_volumes_and_snapshots_keep_their_contents(scratch_directory):
    extract_archive(scratch_directory)
    cluster = Cluster(scratch_directory)
    try:
        cluster.start_all()
        assert read_digests(cluster) == json.loads(MANIFEST_PATH.read_text())
        cluster.wait_until_consistent()

        uri = cluster.attach("old-clone")
        model = ModelClient(uri, Client(uri).read_all())
        model.modify(50)
        model.verify()
    finally:
        cluster.stop_all()
    assert not cluster.get_crash_reports()
    # A node that took its disk for damaged could have been refilled by the others.
    for name, log in cluster.read_logs().items():
        assert " error " not in log, f"{name}:\n{log}"
