"""What a job found."""

import json
import logging
from dataclasses import dataclass, field
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any

import numpy as np
from numpy.typing import NDArray

from . import _core
from ._arrays import Input
from ._errors import BadInputError
from ._job import Job, StrPath, map_values

Array = NDArray[np.float64]


@dataclass(frozen=True, eq=False)
class Result:
    """A result's folder, in memory: `info` is its result.json, and `arrays` its other files."""

    info: dict[str, Any]
    arrays: dict[str, Array] = field(repr=False)
    inputs: dict[str, Input] = field(default_factory=dict, repr=False)

    @property
    def job(self) -> Job:
        """The job as it was settled, which gives this result again."""
        return Job(self._keys_with(self.inputs))

    def save(self, folder: StrPath) -> None:
        """Writes result.json, job.json and the arrays, and the inputs that were in memory.

        The folder must be new or empty. It appears whole or not at all.
        """
        target = Path(folder).resolve()
        _core.check_result_folder(target)
        target.parent.mkdir(parents=True, exist_ok=True)
        with TemporaryDirectory(prefix=".adhex-partial-", dir=target.parent) as holder:
            draft = Path(holder, "result")
            draft.mkdir()
            for name, values in self.arrays.items():
                np.save(draft / f"{name}.npy", values)
            _write_json(draft / "result.json", self.info)
            if self.info["keys"]:
                _write_json(draft / "job.json", self._keys_with(self._save_inputs(draft, target)))
            draft.rename(target)

    def _save_inputs(self, draft: Path, target: Path) -> dict[str, str]:
        files = {}
        for name, given in self.inputs.items():
            (draft / "inputs").mkdir(exist_ok=True)
            if file := given.save(draft / "inputs" / name.strip("<>")):
                files[name] = file.replace(str(draft), str(target), 1)
            else:
                logging.getLogger("adhex").warning("job.json needs a file in place of %s", name)
        return files

    def _keys_with(self, arrays: dict[str, Any]) -> dict[str, Any]:
        if not self.info["keys"]:
            raise BadInputError("this result has no record of its job's keys")
        return dict(map_values(self.info["keys"], lambda value, _: arrays.get(value, value)))

    def __getitem__(self, name: str) -> Array:
        """An array by its name: "activation_0", "grad_sigma_l", or a fit's "sigma_l"."""
        return self.arrays[name]

    @property
    def loss(self) -> float:
        """For a fit, with the regulariser."""
        return float(self.info["loss"])

    @property
    def digest(self) -> str:
        """Equal for results with equal bits."""
        return str(self.info["digest"])

    def activation(self, beat: int = 0) -> Array:
        """Times in ms; NaN where there is no tissue, or where no front came."""
        return self[f"activation_{beat}"]

    def traces(self, beat: int = 0) -> Array:
        """Of a beat with receivers: a row for each receiver, and a column for each step."""
        return self[f"traces_{beat}"]

    def sources(self, beat: int = 0) -> list[dict[str, Any]]:
        """The beat's stimuli that are not pinned: where a fit left them, or with their gradient."""
        return list(self.info["beats"][beat].get("sources", []))

    def gradient(self, parameter: str) -> Array:
        """The derivative of the loss with respect to the parameter's value in each cell."""
        if parameter == "fibres":
            return np.stack([self[f"grad_fibre_{axis}"] for axis in "xyz"], axis=-1)
        return self[f"grad_{parameter}"]


def _write_json(path: Path, value: Any) -> None:
    path.write_text(json.dumps(value, indent=2) + "\n", encoding="utf-8")
