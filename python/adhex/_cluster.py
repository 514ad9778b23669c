"""Where jobs run."""

import json
import logging
import re
import threading
import time
import weakref
from collections.abc import Collection
from dataclasses import replace
from functools import partial
from pathlib import Path
from typing import Any, NamedTuple, Self

from . import _archive, _core, _ending
from ._arrays import Input
from ._errors import BadInputError, Error
from ._future import Future
from ._job import Job, JobLike, StrPath, as_job, prepare
from ._result import Result
from ._unwanted import UnwantedJobs

_PROGRAM = Path(__file__).parent / "bin" / "adhex"
_SECONDS_TO_PROVE_SOUND = 600
_log = logging.getLogger("adhex")


class Tie(NamedTuple):
    """How a job is tied to this program: see jobs::Tie."""

    attended: bool = True
    pauses: bool = False
    resumes: tuple[int, int] = (0, 0)
    archive: _core.ArchiveUse | None = None


ATTENDED = Tie()


class Cluster:
    """The lasting cluster that `file` names, or else a temporary one on this machine.

    A temporary one has `nodes` processes (default 1) with `threads` each (default: all cores
    between them), and ends with close() or with this process. Threads may share a Cluster.
    With `slurm`, it has a node on each machine of the Slurm allocation that this process is in.
    With an `archive`, each job of run() and submit() goes on from there: see adhex.run.
    """

    def __init__(
        self,
        file: StrPath | None = None,
        *,
        nodes: int | None = None,
        threads: int | None = None,
        slurm: bool = False,
        archive: StrPath | None = None,
    ) -> None:
        if slurm and (file is not None or nodes is not None):
            raise BadInputError("slurm starts a node on each machine, so give no file or nodes")
        self._archive = None if archive is None else _core.archive_location(archive)
        if file is None:
            count = 1 if nodes is None else nodes
            self._connection = _core.Connection(_PROGRAM, count, threads or 0, slurm, "")
            if slurm or archive is not None:
                _archive.NOTICE.guard(self._connection)
        elif nodes is None and threads is None:
            self._connection = _core.Connection(Path(file))
        else:
            raise BadInputError("nodes and threads are for a temporary cluster, which has no file")
        self._notes: set[str] = set()
        self._unwanted = UnwantedJobs(self._connection)
        weakref.finalize(self, self._unwanted.remove_all)
        self._slurm, self._threads = slurm, threads or 0
        self._replacing = threading.Lock()
        self._on_trial_until = 0.0
        self._only_machine = ""
        self._has_given_ids = False
        self._unarchived: weakref.WeakSet[Future] = weakref.WeakSet()  # New nodes would lose them.

    def __reduce__(self) -> tuple[Any, ...]:
        """A copy is another client of the same cluster, and does not keep a temporary one alive."""
        self._keep_nodes()
        return partial(Cluster, archive=self._archive), (self._connection.file(),)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def close(self) -> None:
        """Ends a temporary cluster, and all that it holds. A lasting one's jobs go on."""
        try:
            # A call of run() ends its own job.
            if _archive.NOTICE.release(self._connection) and self._has_given_ids:
                _archive.park_jobs([self._connection], SystemExit())
            self._unwanted.remove_all()
        finally:
            self._connection.close()

    def submit(self, job: JobLike, *, queue: str = "", key: str = "") -> Future:
        """Returns once the job and its inputs are on the cluster. One `key` makes one job."""
        if self._only_machine:
            self._replace_nodes(self._connection, "would be alone for good")
        self._keep_nodes()
        submission, inputs = prepare(as_job(job), self._connection)
        tie = Tie(attended=False)
        if self._archive is not None:
            use = _core.ArchiveUse(self._archive, _core.default_archive_seconds, submission)
            tie = tie._replace(archive=use)
        future = self._submit(submission, queue, key=key, tie=tie)
        future._inputs = inputs
        return future

    def run(
        self,
        job: JobLike,
        *,
        queue: str | None = None,
        archive: StrPath | None = None,
        archive_every: float = _core.default_archive_seconds,
    ) -> Result:
        """The job's result. The cluster keeps nothing of it, and it ends with this program.

        If a result is doubted or can't be delivered, or a fit is interrupted, the error says where
        it is kept.
        By default it gets a new queue, so that it waits for no other job's release.
        With an `archive`, the same call goes on from where this one was ended: see adhex.run.
        """
        archive = self._archive if archive is None else archive
        if archive is None:
            return self._run(as_job(job), queue, keep_result=True)
        if self._only_machine and time.monotonic() > self._on_trial_until:
            self._replace_nodes(self._connection, "has been alone for long")
        while True:
            connection = self._connection
            try:
                return self._run_archived(as_job(job), queue, archive, archive_every)
            except Error as error:
                why_all = "can't run the job alone" if isinstance(error, BadInputError) else ""
                if not self._slurm or not self._replace_nodes(connection, why_all):
                    raise

    def _keep_nodes(self, job: Future | None = None) -> None:
        """The caller may get a job's id, which new nodes would give to another job."""
        with self._replacing:
            self._has_given_ids |= job is None or job._connection is self._connection

    def _replace_nodes(self, failed: _core.Connection, why_all: str) -> bool:
        """Whether there are new nodes, because `failed` has too few left.

        With `why_all`, a machine that has gone on alone takes the others back.
        The machines are chosen as in app::run_on_nodes.
        """
        with self._replacing:
            if failed is not self._connection:
                return True
            if self._has_given_ids:
                return False
            if survivor := failed.last_survivor():
                only = survivor if time.monotonic() < self._on_trial_until else ""
                where = "there" if only else "with new nodes"
                _log.warning(
                    "only %s is left, so the job goes on %s, from its archive", survivor, where
                )
            elif why_all and self._only_machine and not self._unarchived:
                only = ""
                _log.warning("%s %s, so all are tried", self._only_machine, why_all)
            else:
                return False
            failed.close()
            self._connection = _core.Connection(_PROGRAM, 1, self._threads, True, only)
            _archive.NOTICE.guard(self._connection)
            _archive.NOTICE.release(failed)
            self._unwanted = UnwantedJobs(self._connection)
            self._unarchived.clear()
            self._only_machine = only
            self._on_trial_until = time.monotonic() + _SECONDS_TO_PROVE_SOUND
            return True

    def _run_archived(self, job: Job, queue: str | None, folder: StrPath, seconds: float) -> Result:
        submission, inputs = prepare(job, self._connection)
        tie = Tie(archive=_core.ArchiveUse(folder, seconds, submission))
        queue = _core.private_queue() if queue is None else queue
        with _archive.NOTICE.unwinding():
            return self._collect([], submission, queue, inputs, keep_result=True, tie=tie)

    def _run(
        self,
        job: Job,
        queue: str | None = None,
        *,
        keep_result: bool,
        closing: bool = False,
        arrays: Collection[str] | None = None,
    ) -> Result:
        submission, inputs = prepare(job, self._connection)
        queue = _core.private_queue() if queue is None else queue
        return self._collect(
            [], submission, queue, inputs, keep_result=keep_result, closing=closing, arrays=arrays
        )

    def _collect(
        self,
        jobs: list[Future],
        submission: _core.Submission,
        queue: str,
        inputs: dict[str, Input],
        *,
        keep_result: bool,
        closing: bool = False,
        tie: Tie = ATTENDED,
        arrays: Collection[str] | None = None,
    ) -> Result:
        """One `try` lasts until the result is returned, since Ctrl-C may come at any line."""
        result = None
        try:
            self._see_through(jobs, submission, queue, tie, keep_result=keep_result)
            result = replace(jobs[-1]._fetch(arrays=arrays), inputs=inputs)
            self._log_once(result.info["notes"])
            if closing:
                self.close()
            else:
                _ending.end_delivered(jobs, result)
            return result
        except BaseException as error:
            if keep_result and result is not None:
                if _ending.save(result, error) and not closing:
                    _ending.end_delivered(jobs, result)
            elif tie.archive and jobs and _archive.park(jobs[-1], submission, error):
                for job in jobs:
                    _ending.end(job, lacks=False)
            elif keep_result:
                for job in reversed(jobs):
                    goes_on = tie.archive and job._connection.last_survivor()
                    if _ending.keep(job, error) and not goes_on:
                        self._keep_nodes(job)
            elif jobs:
                _ending.end(jobs[-1], lacks=False)
            raise

    def _see_through(
        self,
        jobs: list[Future],
        submission: _core.Submission,
        queue: str,
        tie: Tie,
        *,
        keep_result: bool,
    ) -> None:
        """Waits for the last of `jobs`, and adds one whenever there is none that will finish."""
        if not jobs:
            jobs.append(self._submit(submission, queue, tie=tie))
        while (state := jobs[-1]._wait(source=submission, or_paused=True)) != "released":
            if state == "paused":  # The records have gone back to before its cotangent.
                jobs[-1] = self._submit(submission, queue, tie=Tie(resumes=jobs[-1]._ref))
                continue
            number = jobs[-1].id
            _log.warning("job %d was cancelled while this program was away, and runs again", number)
            if _ending.end(jobs[-1], lacks=keep_result) is not False and keep_result:
                _log.warning("until then, cluster.future(%d).preview() has its iterations", number)
            else:
                jobs.pop()
            jobs.append(self._submit(submission, queue, tie=tie))

    def future(self, job_id: int | str) -> Future:
        """A job that was submitted earlier, by any program."""
        return Future(self._connection, int(job_id))

    def results(self, queue: str | None = None) -> list[dict[str, Any]]:
        """The released jobs in submission order, as `adhex results --json` gives them."""
        self._unwanted.remove_all()
        lines, held, behind = self._connection.results(queue)
        if held:
            _log.warning("results held back behind job %d, which has not ended: %d", behind, held)
        return [json.loads(line) for line in lines]

    def status(self) -> dict[str, Any]:
        """Nodes, queues and jobs, as `adhex status --json` gives them."""
        self._unwanted.remove_all()
        return dict(json.loads(self._connection.status()))

    def _submit(
        self,
        submission: _core.Submission,
        queue: str,
        *,
        key: str = "",
        tie: Tie = ATTENDED,
    ) -> Future:
        self._unwanted.remove_all()
        self._log_once(json.loads(submission.describe())["notes"])
        future = Future(self._connection, *self._connection.submit(submission, queue, key, tie))
        future._has_archive = tie.archive is not None
        if not future._has_archive:
            self._unarchived.add(future)
        return future

    def _log_once(self, notes: list[str]) -> None:
        """An optimiser's evaluations repeat a note with other figures."""
        for note in notes:
            if (words := re.sub(r"(?<=[ (])-?\d[\d.e+-]*", "", note)) not in self._notes:
                self._notes.add(words)
                _log.warning("%s", note)


def run(
    job: JobLike,
    *,
    nodes: int | None = None,
    threads: int | None = None,
    slurm: bool = False,
    archive: StrPath | None = None,
    archive_every: float = _core.default_archive_seconds,
) -> Result:
    """Runs one job on a temporary cluster. A result that it can't return is left in a folder.

    The `archive`, a folder or "s3://bucket/prefix", keeps a fit's iterations, and a long
    evaluation's step every `archive_every` seconds and on Ctrl-C, SIGTERM or SIGHUP. The same call
    goes on from there.
    With `slurm`, it runs on all machines of the Slurm allocation that this process is in.
    """
    cluster = Cluster(nodes=nodes, threads=threads, slurm=slurm)
    if archive is not None:
        with cluster:
            return cluster.run(job, archive=archive, archive_every=archive_every)
    try:
        return cluster._run(as_job(job), keep_result=True, closing=True)
    except BaseException:
        cluster.close()
        raise
