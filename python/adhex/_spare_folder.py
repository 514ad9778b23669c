"""Where a result goes that would otherwise be lost with the program."""

import atexit
import logging
import os
import shutil
import sys
import tempfile
import time
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from pathlib import Path

from ._errors import Error

_SECONDS_BETWEEN_TRIES = 10.0
_log = logging.getLogger("adhex")
_last_failed_save: dict[BaseException, Callable[[], object]] = {}


def keep_if_fatal(write: Callable[[Path], None], error: BaseException, asked: Path) -> None:
    """If `error` ends a program within an allocation, the result is first written elsewhere."""
    _last_failed_save.clear()
    if _is_in_allocation():
        _last_failed_save[error] = partial(to_folder, write, error, asked)


@atexit.register
def _keep_unsaved_result() -> None:
    error = getattr(sys, "last_value", None)
    if isinstance(error, Error | OSError) and error in _last_failed_save:
        _last_failed_save.pop(error)()
        _log.warning("%s", error.__notes__[-1])


def _is_in_allocation() -> bool:
    return bool(os.environ.get("SLURM_JOB_ID"))


def to_folder(
    write: Callable[[Path], None], error: BaseException, asked: Path | None = None
) -> Path | None:
    """The folder that took it.

    Within an allocation, TMPDIR has it only until `asked` or the working folder takes it.
    """
    is_in_allocation = _is_in_allocation()
    first, second = (os.curdir, None) if is_in_allocation else (None, os.curdir)
    try:
        folder = _write_below(first, write)
    except (Error, OSError) as trouble:
        try:
            folder = _write_below(second, write)
        except (Error, OSError):
            error.add_note(f"adhex could not write the result to a folder: {trouble}")
            return None
        if is_in_allocation:
            _log.warning(
                "waiting: %s. Make room there before the allocation ends, and with it the copy "
                "in %s",
                trouble,
                folder,
            )
            folder = _move_out(folder, write, asked)
    error.add_note(f"adhex wrote the result to {folder}")
    return folder


def _write_below(parent: str | None, write: Callable[[Path], object]) -> Path:
    folder = Path(tempfile.mkdtemp(prefix="adhex-result-", dir=parent)).absolute()
    try:
        write(folder)
    except (Error, OSError):
        shutil.rmtree(folder, ignore_errors=True)
        raise
    return folder


def _move_out(stopgap: Path, write: Callable[[Path], None], asked: Path | None) -> Path:
    while True:
        time.sleep(_SECONDS_BETWEEN_TRIES)
        if asked is not None:
            with suppress(Error, OSError):
                write(folder := asked)
                break
        with suppress(OSError):
            folder = _write_below(os.curdir, partial(shutil.copytree, stopgap, dirs_exist_ok=True))
            break
    shutil.rmtree(stopgap, ignore_errors=True)
    return folder
