"""How a job of `run` ends. Nothing that the caller lacks is removed, or goes with its cluster."""

import logging
import math
import os
import shutil
import tempfile
import time
from collections.abc import Callable, Sequence
from contextlib import suppress
from functools import partial
from pathlib import Path

from ._errors import Error
from ._future import Future
from ._result import Result

_SECONDS_TO_END = 30.0
_SECONDS_BETWEEN_TRIES = 10.0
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


def keep(job: Future, error: BaseException) -> None:
    """Ends a job whose result `error` keeps from the caller, and notes what is kept of it."""
    kept = end(job, lacks=True)
    if kept is False:
        return
    error.add_note(f"adhex kept what it has of the result: cluster.future({job.id})")
    if not job._connection.is_temporary():
        _await_end(job, _SECONDS_TO_END if kept else 0)
        return
    try:
        _await_end(job, math.inf)
    finally:
        # The cluster may end with the error. A fit that could not end gives its preview.
        _to_folder(lambda to: job._connection.write(job._ref, to, "npy", True, True), error)


def save(result: Result, error: BaseException) -> bool:
    """For a result that is in hand, and whose job may be gone. Whether a folder took it."""
    if _to_folder(result.save, error):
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


def _to_folder(write: Callable[[Path], None], error: BaseException) -> bool:
    """Within an allocation, a copy in TMPDIR is kept only until the working folder takes one."""
    is_in_allocation = bool(os.environ.get("SLURM_JOB_ID"))
    first, second = (os.curdir, None) if is_in_allocation else (None, os.curdir)
    try:
        folder = _write_below(first, write)
    except (Error, OSError) as trouble:
        try:
            folder = _write_below(second, write)
        except (Error, OSError):
            error.add_note(f"adhex could not write the result to a folder: {trouble}")
            return False
        if is_in_allocation:
            _log.warning(
                "waiting: %s. Make room there before the allocation ends, and with it the copy "
                "in %s",
                trouble,
                folder,
            )
            folder = _move_to_working_folder(folder)
    error.add_note(f"adhex wrote the result to {folder}")
    return True


def _write_below(parent: str | None, write: Callable[[Path], object]) -> Path:
    folder = Path(tempfile.mkdtemp(prefix="adhex-result-", dir=parent)).absolute()
    try:
        write(folder)
    except (Error, OSError):
        shutil.rmtree(folder, ignore_errors=True)
        raise
    return folder


def _move_to_working_folder(stopgap: Path) -> Path:
    while True:
        time.sleep(_SECONDS_BETWEEN_TRIES)
        with suppress(OSError):
            folder = _write_below(os.curdir, partial(shutil.copytree, stopgap, dirs_exist_ok=True))
            shutil.rmtree(stopgap, ignore_errors=True)
            return folder
