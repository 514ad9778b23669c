"""A job file's keys as Python values, with arrays in place of file names where the user likes."""

import json
import tomllib
from collections.abc import Mapping
from os import PathLike, fspath
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

from . import _core
from ._errors import BadInputError

StrPath = str | PathLike[str]
_LONGEST_LIST = 3


class Job:
    """What to compute. `keys` mirrors a job file; file names in it are relative to `folder`.

    Arrays are not copied. They are read when the job is submitted.
    """

    def __init__(self, keys: Mapping[str, Any], folder: StrPath = ".") -> None:
        self.keys = keys
        self.folder = Path(folder).absolute()

    @classmethod
    def load(cls, path: StrPath) -> "Job":
        """Reads a job file."""
        try:
            with Path(path).open("rb") as file:
                return cls(tomllib.load(file), Path(path).parent)
        except (OSError, ValueError) as error:
            raise BadInputError(f"{fspath(path)}: {error}") from error

    def replace(self, **changes: Any) -> "Job":
        """A job with other values: `job.replace(kind="forward", tissue={"sigma_t": 0.1})`.

        Tables are merged, anything else is replaced, and None removes a key.
        """
        return Job(_merge(self.keys, changes), self.folder)

    def check(self) -> dict[str, Any]:
        """Validates the job, and gives its size and needs as `adhex check --json` does."""
        return dict(json.loads(prepare(self).describe()))


JobLike = Job | Mapping[str, Any] | StrPath


def as_job(job: JobLike) -> Job:
    """A job from its keys or from its file's path."""
    if isinstance(job, Job):
        return job
    return Job(job) if isinstance(job, Mapping) else Job.load(job)


def prepare(job: Job, connection: _core.Connection | None = None) -> _core.Submission:
    """Has the engine check the job, also against a cluster's size, and cut up its arrays."""
    arrays: dict[str, NDArray[Any]] = {}
    keys = _set_arrays_aside(job.keys, "", arrays)
    return _core.Submission(json.dumps(keys), job.folder, arrays, connection)


def _merge(table: Mapping[str, Any], changes: Mapping[str, Any]) -> dict[str, Any]:
    merged = dict(table)
    for key, value in changes.items():
        both_tables = isinstance(value, Mapping) and isinstance(table.get(key), Mapping)
        merged[key] = _merge(table[key], value) if both_tables else value
    return {key: value for key, value in merged.items() if value is not None}


def _set_arrays_aside(value: Any, key: str, arrays: dict[str, NDArray[Any]]) -> Any:
    """`value` as JSON has it. Each array moves to `arrays`, and leaves its name there behind."""
    if isinstance(value, Mapping):
        return {
            name: _set_arrays_aside(item, f"{key}.{name}" if key else name, arrays)
            for name, item in value.items()
            if item is not None
        }
    if isinstance(value, list | tuple):
        return [_set_arrays_aside(item, f"{key}[{i}]", arrays) for i, item in enumerate(value)]
    if isinstance(value, str | PathLike):
        return fspath(value)
    array = _real_array(value, key)
    if array.ndim > 1 or array.size > _LONGEST_LIST:
        arrays[f"<{key}>"] = array
        return f"<{key}>"
    if not np.isfinite(array).all():
        raise BadInputError(f"{key}: {value} is not finite")
    return array.tolist()


def _real_array(value: Any, key: str) -> NDArray[Any]:
    array = np.asarray(value)
    if array.dtype.kind not in "biuf":
        raise BadInputError(f"{key}: expected real numbers, not {array.dtype}")
    if np.ma.is_masked(value):
        # What lies under a mask must not be read as data. NaN says "not recorded".
        return np.where(np.ma.getmaskarray(value), np.nan, array)
    return array
