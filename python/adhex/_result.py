"""What a job found."""

import copy
import json
import logging
import re
from dataclasses import dataclass, field
from functools import reduce
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

from . import _core
from ._arrays import Input
from ._errors import BadInputError, Error
from ._job import Job, StateInVelocities, StrPath, map_values
from ._spare_folder import keep_if_fatal
from ._velocities import CONDUCTIVITY_OF

Array = NDArray[np.float64]
_log = logging.getLogger("adhex")


@dataclass(frozen=True, eq=False)
class Result:
    """A result's folder, in memory: `info` is its result.json, and `arrays` its other files."""

    info: dict[str, Any]
    arrays: dict[str, Array] = field(repr=False)
    inputs: dict[str, Input] = field(default_factory=dict, repr=False)
    _timeline: bytes = field(default=b"", repr=False)
    _has_archive: bool = field(default=False, repr=False)

    @property
    def job(self) -> Job:
        """The job as it was settled, which gives this result again."""
        keys = self._keys_with(self.inputs)
        if lacking := self._lacking():
            raise BadInputError(
                f"{lacking[0]} was an array in another program's memory; `rerun` runs the job "
                "again from the inputs that its cluster keeps"
            )
        return Job(keys)

    def save(self, folder: StrPath) -> None:
        """Writes result.json, job.json and the arrays, and the inputs that were in memory.

        The folder must be new or empty. A new one appears whole or not at all.
        If the job had an archive, a folder that has this very result stays as it is.
        """
        target = Path(folder).resolve()
        if self._is_described_in(target) and self._has_arrays_in(target):
            _log.warning("%s has this result already, and stays as it is", folder)
            return

        def fill(draft: Path) -> None:
            for name, values in self.arrays.items():
                np.save(draft / f"{name}.npy", values)
            _write_json(draft / "result.json", self.info)
            if self.info["keys"]:
                _write_json(draft / "job.json", self._keys_with(self._save_inputs(draft, target)))

        try:
            _core.write_folder(target, fill)
        except (Error, OSError) as error:
            keep_if_fatal(self.save, error, target)
            raise

    def write_timeline(self, file: StrPath) -> None:
        """Writes where each node's time went to a new file, which Perfetto opens."""
        _core.write_timeline(Path(file), self._timeline)

    def _is_described_in(self, folder: Path) -> bool:
        """A program with an archive is run again, and then meets what it has saved itself."""
        try:
            found = json.loads((folder / "result.json").read_bytes()) if self._has_archive else {}
            return all(found[key] == self.info[key] for key in ("digest", "job_hash"))
        except (OSError, ValueError, KeyError, TypeError):
            return False

    def _has_arrays_in(self, folder: Path) -> bool:
        try:
            return all(
                np.array_equal(np.load(folder / f"{name}.npy", "r"), values, equal_nan=True)
                for name, values in self.arrays.items()
            )
        except (OSError, ValueError, EOFError, TypeError):
            return False

    def _save_inputs(self, draft: Path, target: Path) -> dict[str, str]:
        for name in self._lacking():
            _log.warning("job.json needs a file in place of %s, which `adhex inputs` gives", name)
        files = {}
        for name in self._in_memory().keys() & self.inputs.keys():
            (draft / "inputs").mkdir(exist_ok=True)
            try:
                file = self.inputs[name].save(draft / "inputs" / name.strip("<>"))
                files[name] = file.replace(str(draft), str(target), 1)
            except BadInputError as error:
                _log.warning("job.json needs a file in place of %s: %s", name, error)
        return files

    def _in_memory(self) -> dict[str, str]:
        """The names that stand for arrays in the job's keys, each with its key."""
        found = {}

        def look(value: Any, key: str) -> None:
            if value == f"<{key}>":
                found[value] = key

        map_values(self.info["keys"], look)
        return found

    def _lacking(self) -> list[str]:
        return [name for name in self._in_memory() if name not in self.inputs]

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

    def repolarisation(self, beat: int = 0) -> Array:
        """Times in ms; NaN where there is no tissue, or where a cell did not repolarise."""
        return self[f"repolarisation_{beat}"]

    def apd(self, beat: int = 0) -> Array:
        """The ms from each cell's activation to its repolarisation."""
        return self.repolarisation(beat) - self.activation(beat)

    def snapshots(self, beat: int = 0) -> tuple[Array, Array]:
        """The frames' times in ms, and their voltages, of shape (frames, nx, ny, nz)."""
        times = self.info["beats"][beat]["snapshot_times"]
        frames = [self[f"voltage_{beat}_{frame:04}"] for frame in range(len(times))]
        return np.array(times), np.stack(frames)

    def final_state(self, beat: int = 0) -> dict[str, Array]:
        """Each state after the last step, by its name. Another beat takes this as its `initial`."""
        found = (re.fullmatch(rf"final_(\w+)_{beat}", name) for name in self.arrays)
        if states := {match[1]: self[match[0]] for match in found if match}:
            keys = self.info.get("keys") or {}
            given = {*keys.get("tissue", ()), *keys.get("model", ())}
            if given & CONDUCTIVITY_OF.keys():
                StateInVelocities.note(states)
            return states
        raise KeyError(f"beat {beat} has no final state; give it final_state=True")

    def traces(self, beat: int = 0) -> Array:
        """Of a beat with receivers: a row for each receiver, and a column for each step."""
        return self[f"traces_{beat}"]

    def signals(self, beat: int = 0) -> Array:
        """In mV: a row for each of `info["leads"]`, and a column for each sample."""
        return self[f"signals_{beat}"]

    def sources(self, beat: int = 0) -> list[dict[str, Any]]:
        """The beat's stimuli that are not pinned: where a fit left them, or with their gradient.

        Another job takes this list as a beat's `stimulus`.
        """
        return copy.deepcopy(list(self.info["beats"][beat].get("sources", [])))

    def gradient(self, parameter: str) -> Array:
        """The derivative of the loss with respect to the parameter's value in each cell.

        That by an initial state, such as "initial_v", is the sum of all beats'.
        """
        # The array "grad_initial_w_1" is that of a state w in beat 1, even beside a state w_1.
        if parameter.startswith("initial_") and f"grad_{parameter}_0" in self.info["outputs"]:
            beats = range(len(self.info["beats"]))
            return reduce(np.add, (self[f"grad_{parameter}_{beat}"] for beat in beats))
        if parameter == "fibres":
            return np.stack([self[f"grad_fibre_{axis}"] for axis in "xyz"], axis=-1)
        return self[f"grad_{parameter}"]


def _write_json(path: Path, value: Any) -> None:
    path.write_text(json.dumps(value, indent=2) + "\n", encoding="utf-8")
