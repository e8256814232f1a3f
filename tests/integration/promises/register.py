"""Decides whether the accesses to one block are linearizable.

The search is that of Wing and Gong, with Lowe's memoization: depth first over the orders that
respect real time. It is exact, also for partial writes and for the ambiguous value ZERO.
"""

import math
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from typing import NamedTuple

from promises.fields import FIELDS_PER_BLOCK, ZERO


@dataclass(frozen=True, slots=True, eq=False)
class Access:
    """A read or a write of one block. `values` maps the index of a field in the block to its value.

    It takes effect at one instant between `start_time` and `end_time`. A write that failed, or
    whose connection was lost, has a finite `failure_time`: it may take no effect, and it never
    replaces a write that started after that time.
    """

    is_write: bool
    values: dict[int, int]
    start_time: float
    end_time: float
    failure_time: float = math.inf

    def is_superseded_by(self, write: "Access") -> bool:
        return (self.failure_time < write.start_time
                and not self.values.keys().isdisjoint(write.values))


class State(NamedTuple):
    """The first `started_count` accesses have taken effect, except for those in `pending`."""

    started_count: int
    pending: tuple[Access, ...]
    values: tuple[int, ...]


class Search:
    def __init__(self, accesses: Iterable[Access]) -> None:
        self._accesses = sorted(accesses, key=lambda access: access.start_time)
        self._last_read_indexes = {item: index for index, access in enumerate(self._accesses)
                                   if not access.is_write for item in access.values.items()}

    def find_conflict(self) -> list[Access]:
        stack = [self._start_accesses(0, [], (ZERO,) * FIELDS_PER_BLOCK)]
        visited = set()
        furthest = stack[0]
        while stack:
            state = stack.pop()
            if not state.pending:
                return []
            if state not in visited:
                visited.add(state)
                if state.started_count >= furthest.started_count:
                    furthest = state
                stack.extend(reversed(list(self._get_successors(state))))
        return self._describe_conflict(furthest)

    def _start_accesses(self, started_count: int, pending: list[Access],
                        values: tuple[int, ...]) -> State:
        """Adds to `pending` every access that starts before one of them has to take effect."""
        deadline = min((access.end_time for access in pending), default=math.inf)
        while (started_count < len(self._accesses)
               and (access := self._accesses[started_count]).start_time <= deadline):
            pending.append(access)
            deadline = min(deadline, access.end_time)
            started_count += 1
        return State(started_count, tuple(pending), values)

    def _get_successors(self, state: State) -> Iterator[State]:
        """Yields the most likely successor first."""
        for read in state.pending:
            if not read.is_write and all(state.values[i] == v for i, v in read.values.items()):
                yield self._remove_access(state, read)  # Deferring a matching read gains nothing.
                return
        writes = [access for access in state.pending if access.is_write]
        for write in sorted(writes, key=lambda access: access.end_time):
            if write.failure_time < math.inf:
                yield self._remove_access(state, write)
            if not any(self._is_read_later(state, index) for index in write.values):
                yield self._apply_write(state, write)

    def _is_read_later(self, state: State, index: int) -> bool:
        """Only ZERO is written twice, so any other value must stay until its last read."""
        value = state.values[index]
        last_read_index = self._last_read_indexes.get((index, value))
        if value == ZERO or last_read_index is None:
            return False
        return last_read_index >= state.started_count or any(
            not access.is_write and access.values.get(index) == value for access in state.pending)

    def _remove_access(self, state: State, removed: Access) -> State:
        pending = [access for access in state.pending if access is not removed]
        return self._start_accesses(state.started_count, pending, state.values)

    def _apply_write(self, state: State, write: Access) -> State:
        values = tuple(write.values.get(index, value) for index, value in enumerate(state.values))
        pending = [access for access in state.pending
                   if access is not write and not access.is_superseded_by(write)]
        return self._start_accesses(state.started_count, pending, values)

    def _describe_conflict(self, state: State) -> list[Access]:
        """Returns the pending accesses, and the last reads that keep them from taking effect."""
        last_reads = [self._accesses[self._last_read_indexes[item]]
                      for item in enumerate(state.values)
                      if self._is_read_later(state, item[0])]
        return list(dict.fromkeys([*state.pending, *last_reads]))


def find_conflict(accesses: Iterable[Access]) -> list[Access]:
    """Returns the accesses at which the longest linearization ends, or [] if one is complete.

    The block starts as zeros. Each nonzero value must belong to one write.
    """
    return Search(accesses).find_conflict()
