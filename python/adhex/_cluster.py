"""Where jobs run."""

import json
import logging
import re
import tempfile
from dataclasses import replace
from pathlib import Path
from typing import Any, NamedTuple, Self

from . import _core
from ._errors import BadInputError, Error
from ._future import Future
from ._job import Job, JobLike, StrPath, as_job, prepare
from ._result import Result

_PROGRAM = Path(__file__).parent / "bin" / "adhex"
_SECONDS_TO_DISCARD = 30.0
_log = logging.getLogger("adhex")


class Tie(NamedTuple):
    """How a job is tied to this program: see jobs::Tie."""

    attended: bool = True
    pauses: bool = False
    resumes: int = 0


ATTENDED = Tie()


class Cluster:
    """The lasting cluster that `file` names, or else a temporary one on this machine.

    A temporary one has `nodes` processes (default 1) with `threads` each (default: all cores
    between them), and ends with close() or with this process. Threads may share a Cluster.
    """

    def __init__(
        self, file: StrPath | None = None, *, nodes: int | None = None, threads: int | None = None
    ) -> None:
        if file is None:
            count = 1 if nodes is None else nodes
            self._connection = _core.Connection(_PROGRAM, count, threads or 0)
        elif nodes is None and threads is None:
            self._connection = _core.Connection(Path(file))
        else:
            raise BadInputError("nodes and threads are for a temporary cluster, which has no file")
        self._temporary = file is None
        self._notes: set[str] = set()

    def __reduce__(self) -> tuple[Any, ...]:
        """A copy is another client of the same cluster, and does not keep a temporary one alive."""
        return Cluster, (self._connection.file(),)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def close(self) -> None:
        """Ends a temporary cluster, and all that it holds. A lasting one's jobs go on."""
        self._connection.close()

    def submit(self, job: JobLike, *, queue: str = "", key: str = "") -> Future:
        """Returns once the job and its inputs are on the cluster. One `key` makes one job."""
        return self._submit(
            prepare(as_job(job), self._connection)[0], queue, key=key, tie=Tie(attended=False)
        )

    def run(self, job: JobLike, *, queue: str | None = None) -> Result:
        """The job's result. The cluster keeps nothing of it, and it ends with this program.

        If a result is doubted or can't be delivered, or a fit is interrupted, the error says where
        it is kept.
        By default it gets a new queue, so that it waits for no other job's release.
        """
        return self._run(as_job(job), queue, keep_result=True)

    def _run(self, job: Job, queue: str | None = None, *, keep_result: bool) -> Result:
        submission, inputs = prepare(job, self._connection)
        queue = _core.private_queue() if queue is None else queue
        future = self._submit(submission, queue)
        result = self._collect(future, submission, queue, keep_result=keep_result)
        return replace(result, inputs=inputs)

    def _collect(
        self, future: Future, submission: _core.Submission, queue: str, *, keep_result: bool
    ) -> Result:
        try:
            while self._connection.wait(future.id, None, submission, False):
                _log.warning(
                    "job %d was cancelled while this program was away, and runs again", future.id
                )
                self._abandon(future, keep_result=False)
                future = self._submit(submission, queue)
            result = future._fetch(preview=False)
        except BaseException as error:
            if self._abandon(future, keep_result=keep_result):
                self._keep(future, error)
            raise
        self._abandon(future, keep_result=False)
        self._log_once(result.info["notes"])
        return result

    def future(self, job_id: int | str) -> Future:
        """A job that was submitted earlier, by any program."""
        return Future(self._connection, int(job_id))

    def results(self, queue: str | None = None) -> list[dict[str, Any]]:
        """The released jobs in submission order, as `adhex results --json` gives them."""
        return [json.loads(line) for line in self._connection.results(queue)]

    def status(self) -> dict[str, Any]:
        """Nodes, queues and jobs, as `adhex status --json` gives them."""
        return dict(json.loads(self._connection.status(None)))

    def _submit(
        self,
        submission: _core.Submission,
        queue: str,
        *,
        key: str = "",
        tie: Tie = ATTENDED,
    ) -> Future:
        self._log_once(json.loads(submission.describe())["notes"])
        accepted = json.loads(self._connection.submit(submission, queue, key, tie))
        return self.future(accepted["sequence"])

    def _log_once(self, notes: list[str]) -> None:
        """An optimiser's evaluations repeat a note with other figures."""
        for note in notes:
            if (words := re.sub(r"(?<=[ (])-?\d[\d.e+-]*", "", note)) not in self._notes:
                self._notes.add(words)
                _log.warning("%s", note)

    def _keep(self, future: Future, error: BaseException) -> None:
        """A temporary cluster may end with the error, so its result goes to a folder too."""
        error.add_note(f"adhex kept what it has of the result: cluster.future({future.id})")
        if not self._temporary:
            return
        try:
            folder = tempfile.mkdtemp(prefix="adhex-result-")
            future.write(folder, even_if_doubted=True)
        except (Error, OSError) as trouble:
            error.add_note(f"adhex could not write the result to a folder: {trouble}")
        else:
            error.add_note(f"adhex wrote the result to {folder}")

    def _abandon(self, future: Future, *, keep_result: bool) -> bool:
        """Whether the job is still on the cluster."""
        try:
            return self._connection.abandon(future.id, keep_result, _SECONDS_TO_DISCARD)
        except (Error, TimeoutError, MemoryError, RuntimeError) as error:
            _log.warning("job %d is left on the cluster: %s", future.id, error)
            return True


def run(job: JobLike, *, nodes: int | None = None, threads: int | None = None) -> Result:
    """Runs one job on a temporary cluster. A result that it can't return is left in a folder."""
    with Cluster(nodes=nodes, threads=threads) as cluster:
        return cluster.run(job)
