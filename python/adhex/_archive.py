"""How a run with an archive ends early: the job is archived where it stands."""

import json
import logging
import signal
import threading
from collections.abc import Iterator
from contextlib import contextmanager, suppress

from . import _core
from ._errors import Error
from ._future import Future


class _Terminated(BaseException):
    """SIGTERM has come."""


@contextmanager
def ending_in_good_order() -> Iterator[None]:
    """Where SIGTERM would end the process at once, it first unwinds this block."""
    is_main = threading.current_thread() is threading.main_thread()
    if not is_main or signal.getsignal(signal.SIGTERM) != signal.SIG_DFL:
        yield
        return

    def unwind(_number: int, _frame: object) -> None:
        # A batch system may send it to the process and to its group.
        signal.signal(signal.SIGTERM, lambda *_: None)
        raise _Terminated

    signal.signal(signal.SIGTERM, unwind)
    try:
        yield
    except _Terminated as terminated:
        for note in getattr(terminated, "__notes__", []):
            logging.getLogger("adhex").warning("%s", note)
        signal.signal(signal.SIGTERM, signal.SIG_DFL)
        signal.raise_signal(signal.SIGTERM)
        raise
    finally:
        signal.signal(signal.SIGTERM, signal.SIG_DFL)


def park(job: Future, source: _core.Submission, error: BaseException) -> bool:
    """For a job whose caller `error` has interrupted. Whether its archive now has all of it."""
    if isinstance(error, Error):
        return False
    with suppress(Error):
        ended = json.loads(job._connection.park(job._ref, source))
        if ended["state"] == "cancelled":
            error.add_note(f"{ended['reason']}. The same call goes on from there")
            return True
        if ended["reason"]:
            error.add_note(ended["reason"])
    return False
