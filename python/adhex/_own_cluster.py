"""The temporary cluster of the functions that were given none. A process has at most one.

It starts with an evaluation, and ends with the last such function or when it has been idle for a
while: JAX keeps a function's callbacks in its caches for ever.
"""

import os
import threading
import weakref
from collections.abc import Iterator
from contextlib import contextmanager

from ._cluster import Cluster

IDLE_SECONDS = 30.0


class OwnCluster:
    def __init__(self) -> None:
        self._forget()
        os.register_at_fork(after_in_child=self._forget)

    def _forget(self) -> None:
        self._lock = threading.RLock()
        self._cluster: Cluster | None = None
        self._timer: threading.Timer | None = None
        self._evaluations = 0
        self._owners: set[object] = set()

    def keep_for(self, owner: object) -> None:
        """It ends at once when the last owner is dropped."""
        mark = object()
        self._owners.add(mark)
        weakref.finalize(owner, self._drop, mark)

    @contextmanager
    def running(self) -> Iterator[Cluster]:
        with self._lock:
            self._evaluations += 1
        try:
            with self._lock:
                if self._cluster is None or not self._cluster._connection.can_compute():
                    self._cluster = Cluster()
                cluster = self._cluster
            yield cluster
        finally:
            with self._lock:
                self._evaluations -= 1
                self._stop_timer()
                self._timer = threading.Timer(IDLE_SECONDS, self._end_if_idle)
                self._timer.daemon = True
                self._timer.start()

    def _drop(self, mark: object) -> None:
        self._owners.discard(mark)
        if not self._owners:
            self._end_if_idle()

    def _stop_timer(self) -> None:
        if self._timer is not None:
            self._timer.cancel()

    def _end_if_idle(self) -> None:
        with self._lock:
            if self._evaluations == 0 and self._cluster is not None:
                cluster, self._cluster = self._cluster, None
                self._stop_timer()
                cluster.close()


OWN_CLUSTER = OwnCluster()
