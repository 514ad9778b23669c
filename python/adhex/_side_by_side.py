"""Calls that wait for the cluster, on several threads, with Ctrl-C as on one."""

from collections.abc import Callable, Sequence
from concurrent.futures import FIRST_EXCEPTION, ThreadPoolExecutor, wait
from typing import TypeVar

from . import _core

MOST_AT_ONCE = 16
# A wait without a limit misses a signal that comes just as it begins.
_SECONDS_BETWEEN_LOOKS = 0.1
T = TypeVar("T")


def side_by_side(calls: Sequence[Callable[[], T]]) -> list[T]:
    """Each call's value. The first error, or Ctrl-C, interrupts the others and is raised."""
    if len(calls) == 1:
        return [calls[0]()]
    interrupts = [_core.Interrupt() for _ in range(min(len(calls), MOST_AT_ONCE))]
    unused = iter(interrupts)
    pool = ThreadPoolExecutor(MOST_AT_ONCE, initializer=lambda: next(unused).watch())
    try:
        futures = [pool.submit(call) for call in calls]
        pending = set(futures)
        while pending:
            done, pending = wait(pending, _SECONDS_BETWEEN_LOOKS, FIRST_EXCEPTION)
            for future in done:
                future.result()
        return [future.result() for future in futures]
    finally:
        pool.shutdown(wait=False, cancel_futures=True)
        for interrupt in interrupts:
            interrupt.set()
        pool.shutdown()
