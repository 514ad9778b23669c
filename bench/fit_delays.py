"""Fits of sheets with several pacing sites, whose delays are not known.

    python3 bench/fit_delays.py PROGRAM [PROGRAM...] --seeds 24

Each seed draws a cell model, a speed, a sheet, two or three sites and their delays. Most sites are
only just large enough to capture. The job gives every delay as 0, or with --known as it is. A fit
holds if it reaches the noise, with every site within half a radius of the true one.
"""

import argparse
import json
import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import numpy as np

NOISE = 0.4


def run(program: str, folder: Path, name: str, job: dict[str, Any]) -> dict[str, Any] | None:
    (folder / "job.json").write_text(json.dumps(job))
    command = [program, "run", "job.json", "--out", name, "--threads", "1"]
    if subprocess.run(command, cwd=folder, capture_output=True, check=False).returncode != 0:
        return None
    return dict(json.loads((folder / name / "result.json").read_text()))


def draw(seed: int) -> dict[str, Any]:
    """A forward job."""
    random = np.random.default_rng(seed)
    speed = float(random.choice([0.5, 1, 1.5, 2, 2.4]))
    cell = "aliev-panfilov" if speed < 0.8 else "mitchell-schaeffer"
    spacing, cells = speed / 2, random.integers(40, 56, 2)
    corners = random.permutation([(0.2, 0.2), (0.8, 0.8), (0.2, 0.8), (0.8, 0.25)])
    places = corners[: random.integers(2, 4)] * cells * spacing
    delays = random.permutation([0, *random.uniform(2, 14, len(places) - 1)])
    pulse = {"radius": 2 * spacing, "duration": 2, "amplitude": 0.5}
    stimuli = [
        pulse | {"center": [*place, 0], "start": delay}
        for place, delay in zip(places, delays, strict=True)
    ]
    return {
        "kind": "forward",
        "grid": {"shape": [*cells.tolist(), int(random.choice([1, 1, 1, 2]))], "spacing": spacing},
        "time": {"duration": 60},
        "model": {"name": cell},
        "tissue": {"velocity_l": speed, "velocity_t": speed * random.choice([1, 0.7])},
        "beat": [{"stimulus": stimuli}],
        "accept": "all",
    }


def paced(program: str, folder: Path, job: dict[str, Any], margin: float) -> bool:
    """Gives the sites `margin` times the least radius that captures, and runs it as "truth"."""
    stimuli = job["beat"][0]["stimulus"]
    for attempt in range(18):
        each_alone = [{"stimulus": [one | {"start": 0}]} for one in stimuli]
        found = run(program, folder, f"attempt{attempt}", job | {"beat": each_alone})
        captures = found is not None and found["unactivated"] == 0
        for one in stimuli:
            one["radius"] *= margin if captures else 1.1
        if captures:
            return run(program, folder, "truth", job) is not None
    return False


def trial(programs: list[str], seed: int, known: bool) -> list[tuple[bool, float, int]] | None:
    """For each program: whether the fit holds, its residual in ms, and its evaluations."""
    truth, random = draw(seed), np.random.default_rng([seed, 1])
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        if not paced(programs[0], folder, truth, random.choice([1.03, 1.1, 1.4])):
            return None
        np.save(
            folder / "lat.npy", random.normal(np.load(folder / "truth/activation_0.npy"), NOISE)
        )
        true = truth["beat"][0]["stimulus"]
        error, factor = random.choice([0, 0, 0.7]), random.choice([1, 1, 0.85, 0.7])
        given = [
            one
            | {"start": one["start"] if known else 0}
            | {
                "center": [
                    *(one["center"][:2] + error * one["radius"] * random.normal(0, 0.7, 2)),
                    0,
                ]
            }
            for one in true
        ]
        job = truth | {
            "kind": "fit",
            "tissue": {key: factor * value for key, value in truth["tissue"].items()},
            "beat": [{"stimulus": given, "observed": "lat.npy"}],
            "fit": {"parameters": ["scale"], "bounds": {"scale": [0.2, 2]}, "iterations": 25},
        }
        rows = []
        for number, program in enumerate(programs):
            fit = run(program, folder, f"fit{number}", job)
            if fit is None:
                rows.append((False, np.nan, 0))
                continue
            (beat,) = fit["beats"]
            miss = max(
                np.linalg.norm(np.subtract(source["center"], one["center"])[:2]) / one["radius"]
                for source, one in zip(beat["sources"], true, strict=True)
            )
            holds = bool(beat["rms"] < 1.2 * NOISE and miss < 0.5)
            rows.append((holds, beat["rms"], fit["history"][-1]["evaluations"]))
        return rows


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("programs", nargs="+")
    parser.add_argument("--seeds", type=int, default=24)
    parser.add_argument("--first", type=int, default=0)
    parser.add_argument("--known", action="store_true")
    options = parser.parse_args()
    programs = [str(Path(program).absolute()) for program in options.programs]
    seeds = range(options.first, options.first + options.seeds)
    with ThreadPoolExecutor(4) as pool:
        trials = list(pool.map(lambda seed: trial(programs, seed, options.known), seeds))
    for seed, rows in zip(seeds, trials, strict=True):
        cells = [f"{'holds' if ok else 'FAILS'} {rms:5.2f} ms {n:3d}" for ok, rms, n in rows or []]
        print(f"{seed:4d}", *cells or ["the true beat leaves tissue unreached"], sep="   ")
    done = np.array([rows for rows in trials if rows])
    for number, program in enumerate(programs):
        held, _, evaluations = done[:, number].sum(axis=0)
        mean = evaluations / len(done)
        print(f"{program}: {held:.0f} of {len(done)} hold, in {mean:.1f} evaluations")


if __name__ == "__main__":
    main()
