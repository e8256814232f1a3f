"""Waits with timeouts that only a hang exceeds, even on two busy cores."""

import time
from collections.abc import Callable
from typing import TypeVar

TIMEOUT_SECONDS = 300

Value = TypeVar("Value")


def wait_until(condition: Callable[[], Value], description: str,
               timeout_seconds: float = TIMEOUT_SECONDS) -> Value:
    """Polls `condition`, and returns its first true result."""
    deadline = time.monotonic() + timeout_seconds
    delay_seconds = 0.01
    while not (value := condition()):
        assert time.monotonic() < deadline, f"no success in {timeout_seconds} s: {description}"
        time.sleep(delay_seconds)
        delay_seconds = min(2 * delay_seconds, 0.5)
    return value
