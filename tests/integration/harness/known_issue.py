"""Expected failures, for the open bugs that the README lists."""

import subprocess
import time
from collections.abc import Callable

import pytest


class BrokenPromiseError(AssertionError):
    """The outcome that a bug causes, as opposed to a failure of the steps that lead to it."""


def expect_failure(reason: str, is_strict: bool = False) -> pytest.MarkDecorator:
    """Excuses only a failed check_promise().

    With `is_strict`, a pass fails the test. Omit it only if a race or the timing can hide the bug.
    """
    return pytest.mark.xfail(raises=BrokenPromiseError, reason=reason, strict=is_strict)


def check_promise(condition: object, violation: str) -> None:
    if not condition:
        raise BrokenPromiseError(violation)


def check_command(result: subprocess.CompletedProcess[str]) -> None:
    """The promise is that the command of `result` succeeds."""
    check_promise(result.returncode == 0, f"exit status {result.returncode}: {result.stderr}")


def check_promise_within(timeout_seconds: float, condition: Callable[[], object],
                         violation: str) -> None:
    """An open bug costs the whole timeout. The test of a fixed one uses wait_until() instead."""
    deadline = time.monotonic() + timeout_seconds
    while not condition():
        check_promise(time.monotonic() < deadline, f"{violation} after {timeout_seconds} s")
        time.sleep(0.5)
