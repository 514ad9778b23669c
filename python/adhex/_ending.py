"""How a job of `run` ends. Nothing that the caller lacks is removed, or goes with its cluster."""

import logging
import math
import shutil
import time
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path

from ._errors import Error
from ._future import Future
from ._result import Result
from ._spare_folder import to_folder

_SECONDS_TO_END = 30.0
_log = logging.getLogger("adhex")


def end(job: Future, *, lacks: bool) -> bool | None:
    """Whether the cluster keeps something of it: see Client::end. None if it does not say."""
    try:
        return job._connection.end(job._ref, lacks, _SECONDS_TO_END)
    except (Error, TimeoutError, MemoryError, RuntimeError) as error:
        _log.warning("job %d is left on the cluster: %s", job.id, error)
        return None


def end_delivered(jobs: Sequence[Future], result: Result) -> None:
    """The last job gave the result. The others were cancelled, and may have come further."""
    for job in jobs[:-1]:
        with suppress(Error):
            if len(job.status()["history"]) > len(result.info["history"]):
                _log.warning("job %d stays, since its preview has more iterations", job.id)
            else:
                end(job, lacks=False)
    end(jobs[-1], lacks=False)


def keep(job: Future, error: BaseException) -> bool:
    """Ends a job whose result `error` keeps from the caller. Notes whether anything is kept."""
    kept = end(job, lacks=True)
    if kept is False:
        return False
    error.add_note(f"adhex kept what it has of the result: cluster.future({job.id})")
    if not job._connection.is_temporary():
        _await_end(job, _SECONDS_TO_END if kept else 0)
        return True
    try:
        _await_end(job, math.inf)
    finally:
        # The cluster may end with the error. A fit that could not end gives its preview.
        if write_latest(job, error):
            remove_early_preview(job)
    return True


def write_latest(job: Future, error: BaseException) -> Path | None:
    """Writes the result, or else the preview, to a spare folder, and notes that in `error`."""
    return to_folder(lambda to: job._connection.write(job._ref, to, "npy", True, True), error)


def remove_early_preview(job: Future) -> None:
    if job._early_preview:
        shutil.rmtree(job._early_preview, ignore_errors=True)


def save(result: Result, error: BaseException) -> bool:
    """For a result that is in hand, and whose job may be gone. Whether a folder took it."""
    if to_folder(result.save, error):
        return True
    vars(error)["result"] = result
    error.add_note("the result is this exception's attribute `result`")
    return False


def _await_end(job: Future, seconds: float) -> None:
    """Not its release, which may wait for other jobs."""
    deadline = time.monotonic() + seconds
    with suppress(Error):
        while time.monotonic() < deadline and job.status()["state"] in {"queued", "running"}:
            with suppress(TimeoutError):
                job.wait(1)
