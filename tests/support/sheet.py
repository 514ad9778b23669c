"""A sound job on a sheet of heart tissue, in the current folder, which a test changes in places."""

import itertools
import json
import tempfile
from pathlib import Path
from typing import Any

import numpy as np
from harness import adhex, adhex_json
from numpy.typing import NDArray

SHAPE = (48, 40, 1)
SPACING = 0.25
_SAVED = itertools.count()
Keys = dict[str, Any]
Array = NDArray[np.float64]


def pace(center: tuple[float, ...] = (1, 1, 0), **keys: Any) -> Keys:
    return {"center": center, "radius": 1.5, "duration": 2, "amplitude": 0.5} | keys


def sheet(**tables: Any) -> Keys:
    """Paced in a corner. `tables` replace its parts."""
    return {
        "kind": "forward",
        "grid": {"shape": SHAPE, "spacing": SPACING},
        "time": {"duration": 60},
        "tissue": {"sigma_l": 0.2, "sigma_t": 0.2},
        "beat": [{"stimulus": [pace()]}],
    } | tables


def save(array: NDArray[Any]) -> str:
    """Under a name that says nothing. A random one may state a unit or a level by chance."""
    letters = f"{next(_SAVED):b}".replace("0", "j").replace("1", "q")
    file = Path(f"array{letters}.npy").absolute()
    np.save(file, array)
    return str(file)


def scored(recorded: Array, beat: Keys | None = None, **tables: Any) -> Keys:
    """A gradient job against a map, or against rows of x, y, z and time."""
    keys = {"stimulus": [pace()], "observed": save(recorded)} | (beat or {})
    return sheet(kind="gradient", beat=[keys]) | tables


def fitted(job: Keys) -> Keys:
    return job | {"kind": "fit", "fit": {"parameters": ["scale"], "bounds": {"scale": [0.1, 2.5]}}}


def electrodes(times: Array, every: int = 6, first: int = 8) -> Array:
    i, j = np.mgrid[first : times.shape[0] : every, first : times.shape[1] : every].reshape(2, -1)
    return np.column_stack([SPACING * i, SPACING * j, 0 * i, times[i, j, 0]])


def write(job: Keys) -> str:
    Path("job.json").write_text(json.dumps(job))
    return "job.json"


def check(job: Keys) -> Any:
    return adhex_json("check", write(job))


def run(job: Keys, how: str = "--reference") -> Path:
    out = Path(tempfile.mkdtemp(dir="."))
    adhex("run", write(job), "--out", out, how)
    return out


def activation(job: Keys) -> Array:
    return np.asarray(np.load(run(job) / "activation_0.npy"))


def refusal(job: Keys, name: str, *how: str) -> str:
    """The message of the doubt `name`: from `check`, or from a run with the options `how`."""
    command = ("run", "--out", "refused", *how) if how else ("check",)
    message = adhex(*command, write(job), code=2).stderr
    assert f'add "{name}" to' in message
    assert not Path("refused").exists()
    return message
