"""A volume size with a fraction is rounded up to a sector."""

from harness.scenarios import SMALL_CLUSTER


def test_clone_rounds_its_size_as_create_does(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    cluster.run("volume", "create", "created", "--size", "1.1G")
    cluster.run("volume", "create", "source", "--size", "1M")
    cluster.run("snapshot", "create", "source@first")

    cluster.run("volume", "clone", "source@first", "clone", "--size", "1.1G")

    assert [cluster.run_json("volume", "info", name)["size_bytes"]
            for name in ("created", "clone")] == [1181116416] * 2
