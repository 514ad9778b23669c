"""How a run with an archive ends early: the job is archived where it stands."""

import json
import logging
import signal
import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress

from . import _core, _ending
from ._errors import Error
from ._future import Future


class _Terminated(BaseException):
    """The signal in its argument has come."""

    is_refused = False
    """The archive lacks the job's last state, so the same call would only repeat work."""


@contextmanager
def ending_in_good_order() -> Iterator[None]:
    """Where SIGTERM or SIGHUP would end the process at once, it first unwinds this block."""
    is_main = threading.current_thread() is threading.main_thread()
    fatal = [
        number
        for number in (signal.SIGTERM, signal.SIGHUP)
        if is_main and signal.getsignal(number) == signal.SIG_DFL
    ]

    def handle_by(handler: Callable[[int, object], None] | signal.Handlers) -> None:
        for number in fatal:
            signal.signal(number, handler)

    def unwind(number: int, _frame: object) -> None:
        # A batch system may send it to the process and to its group.
        handle_by(lambda *_: None)
        raise _Terminated(number)

    handle_by(unwind)
    try:
        yield
    except _Terminated as terminated:
        for note in getattr(terminated, "__notes__", []):
            logging.getLogger("adhex").warning("%s", note)
        if terminated.is_refused:
            raise SystemExit(3) from None
        handle_by(signal.SIG_DFL)
        signal.raise_signal(terminated.args[0])
        raise
    finally:
        handle_by(signal.SIG_DFL)


def park(job: Future, source: _core.Submission, error: BaseException) -> bool:
    """For a job whose caller `error` has interrupted. Whether its archive now has all of it."""
    if isinstance(error, Error):
        return False
    or_preview = True
    with suppress(Error):
        while (said := job._connection.park(job._ref, source, or_preview)) is None:
            or_preview = False
            news = Exception()
            job._early_preview = _ending.write_latest(job, news)
            logging.getLogger("adhex").warning(
                "the archive is taking long. As for the last iteration: %s", news.__notes__[-1]
            )
        ended = json.loads(said)
        if ended["state"] == "cancelled":
            _ending.remove_early_preview(job)
            error.add_note(f"{ended['reason']}. The same call goes on from there")
            return True
        if ended["reason"]:
            error.add_note(ended["reason"])
        if isinstance(error, _Terminated):
            error.is_refused = ended["state"] == "refused"
    return False
