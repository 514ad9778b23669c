"""A gradient job that waits between its two passes, while the user's loss makes its cotangent.

The pause only saves time. If the cluster ends it, ordinary jobs give the same bits.
"""

import threading
from collections.abc import Iterator
from contextlib import contextmanager, suppress

from . import _core
from ._cluster import Cluster, Tie
from ._errors import BadInputError, Error
from ._job import Job, prepare
from ._result import Result

_FETCHES = 3
_SECONDS_BETWEEN_CALLS = 0.25
_MOST_SKIPPED = 200


class Backoff:
    """Jobs that don't fit side by side wait for each other's pauses, so they pause less often."""

    def __init__(self) -> None:
        self._interval = self._left = 0

    def is_due(self) -> bool:
        self._left -= 1
        return self._left < 0

    def note(self, *, resumed: bool) -> None:
        self._interval = self._left = 0 if resumed else min(4 * self._interval + 8, _MOST_SKIPPED)


class PausedJob:
    """Of one beat. Its first cotangent may be any."""

    def __init__(self, cluster: Cluster, job: Job) -> None:
        self._cluster = cluster
        self._submission = prepare(job, cluster._connection)[0]
        self._future = cluster._submit(
            self._submission, _core.private_queue(), tie=Tie(pauses=True)
        )
        self._done_with = False
        self.resumed = False

    def forward(self) -> Result | None:
        """The maps and traces, or None if the pause ended before they had been fetched."""
        try:
            return self._fetch_once_paused(_FETCHES)
        except BadInputError:
            if self._exists():
                raise
            return None
        except Error:
            return None
        finally:
            del self._submission

    def resume(self, cluster: Cluster, job: Job, arrays: list[str]) -> Result:
        """The result of the same job with another cotangent, wherever that has to begin."""
        if cluster is not self._cluster:
            return cluster._run(job, keep_result=False, arrays=arrays)
        queue = _core.private_queue()
        with self._attended():
            submission = prepare(job, cluster._connection)[0]
            future = cluster._submit(submission, queue, tie=Tie(resumes=self._future._ref))
        self._done_with = self.resumed = future._ref == self._future._ref
        self.discard()
        return cluster._collect([future], submission, queue, {}, keep_result=False, arrays=arrays)

    def discard(self) -> None:
        if not self._done_with:
            self._done_with = True
            self._cluster._unwanted.add(self._future._ref)

    def _fetch_once_paused(self, tries: int) -> Result | None:
        """A fault ends the pause, and the job then gets there again from its last saved step."""
        if self._future._wait(source=self._submission, or_paused=True) != "paused":
            return None
        try:
            with self._attended():
                return self._future._fetch(paused=True)
        except BadInputError:
            raise
        except Error:
            return self._fetch_once_paused(tries - 1) if tries > 1 else None

    def _exists(self) -> bool:
        try:
            self._future.status()
        except BadInputError:
            return False
        return True

    @contextmanager
    def _attended(self) -> Iterator[None]:
        over = threading.Event()
        interrupt = _core.Interrupt()

        def attend() -> None:
            interrupt.watch()
            with suppress(Error, KeyboardInterrupt):
                while not over.wait(_SECONDS_BETWEEN_CALLS):
                    self._cluster._connection.attend(self._future._ref)

        thread = threading.Thread(target=attend)
        thread.start()
        try:
            yield
        finally:
            over.set()
            interrupt.set()
            thread.join()
