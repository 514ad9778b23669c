"""What each recipe must give: its result on one node without faults, tied to the reference."""

import json
import math
import subprocess
import tempfile
from pathlib import Path
from typing import Any

from catalogue import KINDS, read_array, write_job
from recorder import describe_result

REFUSED = 3


def distance(result: Path, reference: Path) -> float:
    """The largest error of the loss or of an array, relative to the reference's largest value."""
    losses = [json.loads((f / "result.json").read_text())["loss"] for f in (result, reference)]
    pairs = [(read_array(result / p.name), read_array(p)) for p in reference.glob("*.npy")]
    errors = [0.0]
    for got, wanted in [*pairs, ([losses[0]], [losses[1]])]:
        if list(map(math.isnan, got)) != list(map(math.isnan, wanted)):
            return math.inf
        numbers = [(a, b) for a, b in zip(got, wanted, strict=True) if not math.isnan(b)]
        # All zeros would agree with anything that does nothing, so they raise here.
        errors.append(max(abs(a - b) for a, b in numbers) / max(abs(b) for _, b in numbers))
    return max(errors)


def has_reference(recipe: str) -> bool:
    """A fit has none, and the reference takes minutes on the larger grids."""
    kind = recipe.split("-")[1]
    return KINDS.get(kind) != "fit" and not recipe.startswith(("large", "narrow", "medium-beats"))


def run_undisturbed(program: list[str], recipe: str) -> dict[str, Any]:
    """`folder` is None for a job that is refused, and `distance` for one without a reference."""
    with tempfile.TemporaryDirectory() as scratch:
        result, reference = Path(scratch) / "result", Path(scratch) / "reference"
        run = [*program, "run", str(write_job(Path(scratch) / "job", recipe)), "--out"]
        threads = f"--threads={4 if recipe.startswith('large') else 1}"
        ran = subprocess.run([*run, str(result), threads], capture_output=True, text=True)
        if ran.returncode not in (0, REFUSED):
            raise RuntimeError(f"{recipe} can't be run: {ran.stderr}")
        expected = {"folder": describe_result(result), "distance": None}
        if ran.returncode == 0 and has_reference(recipe):
            subprocess.run([*run, str(reference), "--reference"], capture_output=True, check=True)
            return expected | {"distance": distance(result, reference)}
        return expected
