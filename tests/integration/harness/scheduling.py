"""Starts the longest tests first, so that all pytest-xdist workers finish at about the same time.

durations.json has the seconds of the longest test of each file. It affects only the order.
"""

import json
import math
from collections import defaultdict
from pathlib import Path

import pytest
from xdist.scheduler import LoadScheduling

DURATIONS_PATH = Path(__file__).parents[1] / "durations.json"


def get_file_name(node_id: str) -> str:
    return node_id.partition("::")[0]


class AlternatingScheduling(LoadScheduling):
    """Assigns tests one at a time, alternately the longest and the shortest that is left.

    A worker starts a test only when it also has the next one, which therefore waits for it.
    Alternating keeps a long test from waiting for another long one.
    """

    def schedule(self) -> None:
        if self.collection is None:
            if not self._check_nodes_have_same_collection():
                return
            self.collection = next(iter(self.node2collection.values()))
            self.pending[:] = range(len(self.collection))
        for node in 2 * self.nodes:
            self.assign_test(node)

    def check_schedule(self, node, duration: float = 0) -> None:
        self.assign_test(node)

    def assign_test(self, node) -> None:
        queue = self.node2pending[node]
        if node.shutting_down or len(queue) >= 2:
            return
        if not self.pending:
            node.shutdown()
            return
        follows_long_test = queue and queue[-1] < self.pending[0]
        queue.append(self.pending.pop(-1 if follows_long_test else 0))
        node.send_runtest_some(queue[-1:])


class LongestFirstPlugin:
    def __init__(self) -> None:
        self.seconds_by_test: dict[str, float] = defaultdict(float)

    @pytest.hookimpl(trylast=True)
    def pytest_collection_modifyitems(self, items: list[pytest.Item]) -> None:
        """A file without a recorded duration may be the longest."""
        durations = json.loads(DURATIONS_PATH.read_text())
        items.sort(key=lambda item: -durations.get(get_file_name(item.nodeid), math.inf))

    def pytest_xdist_make_scheduler(self, config: pytest.Config, log) -> LoadScheduling:
        return AlternatingScheduling(config, log)

    def pytest_runtest_logreport(self, report: pytest.TestReport) -> None:
        self.seconds_by_test[report.nodeid] += report.duration

    def pytest_sessionfinish(self, session: pytest.Session) -> None:
        output_path = session.config.getoption("record_durations")
        if output_path and not hasattr(session.config, "workerinput"):
            durations: dict[str, int] = defaultdict(int)
            for node_id, seconds in self.seconds_by_test.items():
                file_name = get_file_name(node_id)
                durations[file_name] = max(durations[file_name], math.ceil(seconds))
            Path(output_path).write_text(json.dumps(durations, indent=2, sort_keys=True) + "\n")
