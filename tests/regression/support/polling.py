"""Waits for conditions."""

import time

# Long enough for a heavily loaded machine. Only a failing test waits this long.
DEFAULT_TIMEOUT_S = 120


def poll_until(condition, timeout_s=DEFAULT_TIMEOUT_S, interval_s=0.1):
    """Returns the first true result of condition(), or its last result after timeout_s."""
    deadline = time.monotonic() + timeout_s
    while not (result := condition()) and time.monotonic() < deadline:
        time.sleep(interval_s)
    return result


def wait_until(condition, description, timeout_s=DEFAULT_TIMEOUT_S, interval_s=0.1):
    """Like poll_until, but raises TimeoutError after timeout_s."""
    if result := poll_until(condition, timeout_s, interval_s):
        return result
    raise TimeoutError(f"timeout of {timeout_s} s expired while waiting for {description}")
