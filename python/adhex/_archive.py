"""How jobs with an archive end early: each is archived where it stands."""

import atexit
import json
import logging
import os
import signal
import threading
import weakref
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress

from . import _core, _ending
from ._errors import Error
from ._future import Future

_FATAL = signal.SIGTERM, signal.SIGHUP
_Handler = Callable[[int, object], None] | signal.Handlers


class _Terminated(BaseException):
    """The signal in its argument has come."""

    is_refused = False
    """The archive lacks a job's last state, so the same call would only repeat work."""


class _Notice:
    """Where SIGTERM or SIGHUP would end the process at once, it first parks the jobs that would go
    with the process. Only the main thread can set Python's handlers."""

    def __init__(self) -> None:
        self._clusters: weakref.WeakSet[_core.Connection] = weakref.WeakSet()
        self._unwinds = False
        os.register_at_fork(after_in_child=self._forget)

    def guard(self, cluster: _core.Connection) -> None:
        """For a temporary cluster that this process has started."""
        self._clusters.add(cluster)
        self._update()

    def release(self, cluster: _core.Connection) -> bool:
        """Whether it was guarded."""
        was_guarded = cluster in self._clusters
        self._clusters.discard(cluster)
        self._update()
        return was_guarded

    @contextmanager
    def unwinding(self) -> Iterator[None]:
        """The signal first unwinds this block, so that its caller ends its own job."""
        if threading.current_thread() is not threading.main_thread():
            yield
            return
        try:
            self._unwinds = True
            self._update()
            yield
        except _Terminated as terminated:
            self._end(terminated)
            raise
        finally:
            self._unwinds = False
            self._update()

    def park_all(self, cause: BaseException) -> None:
        park_jobs(list(self._clusters), cause)

    def _forget(self) -> None:
        self._clusters = weakref.WeakSet()
        self._unwinds = False
        self._update()

    def _update(self) -> None:
        self._handle_by(self._hear if self._clusters or self._unwinds else signal.SIG_DFL)

    def _handle_by(self, handler: _Handler) -> None:
        """The program's own handlers stay."""
        if threading.current_thread() is not threading.main_thread():
            return
        for number in _FATAL:
            if signal.getsignal(number) in (signal.SIG_DFL, self._hear, self._ignore):
                signal.signal(number, handler)

    def _ignore(self, _number: int, _frame: object) -> None:
        """A batch system may send it to the process and to its group."""

    def _hear(self, number: int, _frame: object) -> None:
        self._handle_by(self._ignore)
        if self._unwinds:
            raise _Terminated(number)
        self._end(_Terminated(number))

    def _end(self, terminated: _Terminated) -> None:
        try:
            self.park_all(terminated)
        finally:
            self._handle_by(signal.SIG_DFL)
        if terminated.is_refused:
            raise SystemExit(3) from None
        signal.raise_signal(terminated.args[0])


NOTICE = _Notice()
atexit.register(NOTICE.park_all, SystemExit())


def park_jobs(clusters: list[_core.Connection], cause: BaseException) -> None:
    """For temporary clusters that are about to end. Logs what becomes of their unfinished jobs."""
    parking = []
    for cluster in clusters:
        with suppress(Error):
            jobs = json.loads(cluster.status())["jobs"] if cluster.can_compute() else []
            unfinished = [job for job in jobs if job["state"] in {"queued", "running"}]
            if not any("archive" in job for job in unfinished):
                continue
            # All at once, and the last first, so that none starts in the place of another.
            for job in reversed(unfinished):
                future = Future(cluster, job["sequence"])
                with suppress(Error):
                    if "archive" in job:
                        cluster.begin_parking(future._ref)
                        parking.append(future)
                    else:
                        future.cancel()  # It would hold back the release of later ones.
    for future in reversed(parking):
        with suppress(Error):
            if not park(future, None, cause) and future.status()["state"] == "refused":
                _ending.keep(future, cause)
    for note in getattr(cause, "__notes__", []):
        logging.getLogger("adhex").warning("%s", note)


def park(job: Future, source: _core.Submission | None, error: BaseException) -> bool:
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
            error.is_refused |= ended["state"] == "refused"
    return False
