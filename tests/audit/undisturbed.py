"""What each recipe must give: its result on one node without faults, tied to the reference."""

import json
import math
import subprocess
import tempfile
from pathlib import Path
from typing import Any

from catalogue import OVERFLOW, is_fit, read_array, size_of, write_job
from recorder import PYTHON, describe_result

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
    too_large = ("large", "narrow", "medium-beats", "bar-beats", "wall", "slab")
    return not is_fit(recipe) and not recipe.startswith(too_large)


def run_undisturbed(program: list[str], recipe: str) -> dict[str, Any]:
    """`folder` is None for a job that is refused, and a distance for one that is not compared."""
    with tempfile.TemporaryDirectory() as scratch:
        threads = f"--threads={4 if recipe.startswith(('large', 'wall')) else 1}"

        def run(name: str, option: str, dense: bool = False) -> Path:
            job = write_job(Path(scratch) / name, recipe, dense=dense)
            command = [*program, "run", str(job), "--out", str(job.parent / "out"), option]
            ran = subprocess.run(command, capture_output=True, text=True)
            if ran.returncode != (REFUSED if recipe == OVERFLOW else 0):
                raise RuntimeError(f"{recipe} gave {ran.returncode}: {ran.stderr}")
            return job.parent / "out"

        result = run("result", threads)
        folder = describe_result(result)
        expected = {"folder": folder, "distance": None, "distance_from_dense": None}
        if folder and has_reference(recipe):
            expected["distance"] = distance(result, run("reference", "--reference"))
        if folder and size_of(recipe).sleeps and folder["summary"]["kind"] != "fit":
            expected["distance_from_dense"] = distance(result, run("dense", threads, dense=True))
        return expected


def differentiate_undisturbed(recipe: str) -> dict[str, Any]:
    """What caller.py must print, from whole jobs on one node."""
    with tempfile.TemporaryDirectory() as scratch:
        job = write_job(Path(scratch) / "job", recipe)
        printed = subprocess.check_output([*PYTHON, "differentiate", job])
        return {"hashes": json.loads(printed)["hashes"]}
