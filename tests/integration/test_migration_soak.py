"""The short form of soak/migrations.py."""

from soak.migrations import run_migrations


def test_guests_survive_each_kind_of_migration_under_faults():
    counts = run_migrations(seed=1, migration_count=12, guest_count=2)
    assert sum(count for name, count in counts.items() if name.startswith("kill")) == 12
    assert counts["qemu handed_over: moved"] == 1
