"""A submitted job."""

import json
from collections.abc import Collection
from pathlib import Path
from typing import Any, Literal

from . import _core
from ._arrays import Input
from ._errors import BadInputError
from ._job import StrPath
from ._result import Result


class Future:
    """A job on a cluster. It runs, and its result is kept, whatever becomes of this object."""

    def __init__(
        self,
        connection: _core.Connection,
        sequence: int,
        seal: int = 0,
        inputs: dict[str, Input] | None = None,
    ) -> None:
        self._connection = connection
        self._inputs = inputs or {}  # Those that were in memory, for its result.
        self._released = False
        self._has_archive = False
        self._early_preview: Path | None = None  # Written while its archive was slow.
        self._seal = seal  # See JobSeal. A typed id gets it with the first answer.
        self.id = sequence

    def __repr__(self) -> str:
        return f"<adhex.Future of job {self.id}>"

    def __reduce__(self) -> tuple[Any, ...]:
        return _reconnected, (self._connection.file(), *self._ref, self._inputs)

    @property
    def _ref(self) -> tuple[int, int]:
        return self.id, self._seal

    def status(self) -> dict[str, Any]:
        """As `adhex status ID --json` gives it."""
        status, self._seal = self._connection.job_status(self._ref)
        return dict(json.loads(status))

    def done(self) -> bool:
        """Whether it is released: it and all jobs before it in its queue have ended."""
        self._released = bool(self.status()["released"])
        return self._released

    def wait(self, timeout: float | None = None) -> None:
        """Waits for the release. After a TimeoutError or Ctrl-C, the job goes on."""
        # Once it is known to be released, a slow answer is no timeout.
        self._wait(None if self._released else timeout)
        self._released = True

    # `even_if_doubted` gives a result that was held back, with no second run; that gain was not
    # measured. It is off because such a result is likely wrong. Turn it on once you have weighed
    # the doubt. See journal/doubts.md.
    def result(
        self,
        timeout: float | None = None,
        *,
        even_if_doubted: bool = False,
        arrays: Collection[str] | None = None,
    ) -> Result:
        """Waits, then downloads the result, with all its arrays or with the named `arrays`.

        Raises RefusedError if the job gives none.
        """
        self.wait(timeout)
        return self._fetch(even_if_doubted=even_if_doubted, arrays=arrays)

    def preview(self) -> Result:
        """A running fit's last finished iteration."""
        return self._fetch(preview=True)

    def write(
        self, folder: StrPath, array_format: str = "npy", *, even_if_doubted: bool = False
    ) -> None:
        """Waits, then writes the folder that `adhex result` does, without holding its arrays."""
        self.wait()
        if self._has_archive and self._is_written_in(Path(folder), array_format, even_if_doubted):
            return
        self._connection.write(self._ref, Path(folder), array_format, False, even_if_doubted)

    def write_timeline(self, file: StrPath) -> None:
        """Waits, then writes the new file that `adhex result --timeline` does."""
        _core.check_timeline_file(Path(file))
        self.wait()
        _core.write_timeline(Path(file), self._connection.fetch_timeline(self._ref))

    def cancel(self) -> bool:
        """Drops the job. False if it had ended otherwise."""
        return bool(json.loads(self._connection.cancel(self._ref))["state"] == "cancelled")

    def stop(self) -> None:
        """Ends a fit at its last finished iteration."""
        self._connection.stop(self._ref)

    def remove(self) -> None:
        """Has the cluster forget a released job, and free its disk space."""
        self._connection.remove(self._ref)

    def rerun(self, *, queue: str = "") -> "Future":
        """Submits a finished job again, with the inputs that the cluster keeps."""
        return Future(self._connection, *self._connection.rerun(self._ref, queue), self._inputs)

    def _is_written_in(self, folder: Path, array_format: str, even_if_doubted: bool) -> bool:
        if not (folder / "result.json").exists():  # For a fit, _fetch would hold the arrays.
            return False
        if not self._fetch(even_if_doubted=even_if_doubted, arrays=())._is_described_in(folder):
            return False
        return self._connection.has_arrays_in(self._ref, folder, array_format, even_if_doubted)

    def _wait(
        self,
        timeout: float | None = None,
        source: _core.Submission | None = None,
        *,
        or_paused: bool = False,
    ) -> Literal["released", "abandoned", "paused"]:
        """A job is abandoned if it was cancelled because nobody had waited for it."""
        abandoned, paused, self._seal = self._connection.wait(self._ref, timeout, source, or_paused)
        return "abandoned" if abandoned else "paused" if paused else "released"

    def _fetch(
        self,
        *,
        preview: bool = False,
        paused: bool = False,
        even_if_doubted: bool = False,
        arrays: Collection[str] | None = None,
    ) -> Result:
        wanted = None if arrays is None else {arrays} if isinstance(arrays, str) else set(arrays)
        info, found, timeline = self._connection.fetch(
            self._ref, preview, paused, even_if_doubted, wanted
        )
        if wanted is not None:
            if unknown := sorted(wanted - found.keys()):
                raise BadInputError(f"the result of job {self.id} has no array {unknown[0]!r}")
            found = {name: values for name, values in found.items() if name in wanted}
        return Result(json.loads(info), found, self._inputs, timeline, self._has_archive)


def _reconnected(
    file: StrPath, sequence: int, seal: int = 0, inputs: dict[str, Input] | None = None
) -> Future:
    return Future(_core.Connection(Path(file)), sequence, seal, inputs)
