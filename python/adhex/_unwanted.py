"""Jobs that this program has given up, and that the cluster has not removed yet."""

from . import _core
from ._errors import Error

_SECONDS_TO_REMOVE = 5.0


class UnwantedJobs:
    """An outage delays the caller only briefly, and the jobs that it leaves go at a later try.

    It has no lock, since a finalizer may call it at any line of any thread.
    """

    def __init__(self, connection: _core.Connection) -> None:
        self._connection = connection
        self._jobs: list[tuple[int, int]] = []

    def add(self, job: tuple[int, int]) -> None:
        self._jobs.append(job)
        self.remove_all()

    def remove_all(self) -> None:
        """Ends at the first that fails. The cluster cancels those by itself meanwhile."""
        while True:
            try:
                job = self._jobs.pop()
            except IndexError:
                return
            try:
                self._connection.end(job, False, _SECONDS_TO_REMOVE)
            except (Error, TimeoutError):
                self._jobs.insert(0, job)
                return
