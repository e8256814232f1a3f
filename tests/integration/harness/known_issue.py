"""Expected failures, for the open bugs that the README lists."""

import time
from collections.abc import Callable

import pytest


class BrokenPromiseError(AssertionError):
    """The outcome that a bug causes, as opposed to a failure of the steps that lead to it."""


def expect_failure(reason: str) -> pytest.MarkDecorator:
    """Excuses only a failed check_promise(). A pass is allowed, since some bugs depend on races."""
    return pytest.mark.xfail(raises=BrokenPromiseError, reason=reason)


def check_promise(condition: object, violation: str) -> None:
    if not condition:
        raise BrokenPromiseError(violation)


def check_promise_within(timeout_seconds: float, condition: Callable[[], object],
                         violation: str) -> None:
    """An open bug costs the whole timeout. The test of a fixed one uses wait_until() instead."""
    deadline = time.monotonic() + timeout_seconds
    while not condition():
        check_promise(time.monotonic() < deadline, f"{violation} after {timeout_seconds} s")
        time.sleep(0.5)
