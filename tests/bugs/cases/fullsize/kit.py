"""Fits a smooth slab to its own noisy map, with the default objective, and looks for false
scars."""

import json
import os
import subprocess
import tempfile
from pathlib import Path

import numpy as np

SPACING = 0.125


def run(folder: Path, name: str, job: dict) -> Path:
    (folder / f"{name}.json").write_text(json.dumps(job))
    done = subprocess.run(
        [
            os.environ["ADHEX"],
            "run",
            folder / f"{name}.json",
            "--out",
            folder / name,
            "--threads",
            "5",
        ],
        capture_output=True,
        text=True,
    )
    if done.returncode != 0:
        raise RuntimeError(f"{name}: exit code {done.returncode}: {done.stderr[-400:]}")
    return folder / name


def false_scar(
    name: str,
    truth: np.ndarray,
    fibres: list[float],
    centers: list[list[float]],
    steps: int,
    noise: float,
) -> int:
    """`truth` is the planted factor of both conductivities. Prints the verdict, and gives the exit
    code."""
    with tempfile.TemporaryDirectory() as place:
        folder = Path(place)
        np.save(folder / "l.npy", 0.28 * truth)
        np.save(folder / "t.npy", 0.07 * truth)
        sites = [
            {"center": center, "radius": 1.5, "duration": 2, "amplitude": 0.5} for center in centers
        ]
        shared = {
            "grid": {"shape": truth.shape, "spacing": SPACING},
            "time": {"dt": 0.025, "steps": steps},
        }
        made = run(
            folder,
            "truth",
            shared
            | {
                "kind": "forward",
                "beat": [{"stimulus": sites}],
                "tissue": {"sigma_l": "l.npy", "sigma_t": "t.npy", "fibres": fibres},
            },
        )
        times = np.load(made / "activation_0.npy")
        if np.isnan(times).any():
            raise RuntimeError("the planted beat does not reach all cells")
        np.save(
            folder / "map.npy",
            times + noise * np.random.default_rng(1).standard_normal(times.shape),
        )
        # The limit only bounds the time of a fit that goes on with exact gradients. The faulty fit
        # ends before it.
        fit = run(
            folder,
            "fit",
            shared
            | {
                "kind": "fit",
                "beat": [{"stimulus": sites, "observed": "map.npy"}],
                "tissue": {"sigma_l": 0.28, "sigma_t": 0.07, "fibres": fibres},
                "fit": {"parameters": ["scale"], "bounds": {"scale": [0.3, 1.25]}, "iterations": 6},
            },
        )
        result = json.loads((fit / "result.json").read_text())
        share = np.load(fit / "sigma_l.npy") / (0.28 * truth)
        trust = np.load(fit / "trust.npy")
        miss = np.abs(np.load(fit / "activation_0.npy") + result["beats"][0]["offset"] - times)
    false = (share < 0.67) & (trust > 0.5)
    seen = (
        f'"{result["verdict"][:44]}" after {len(result["history"]) - 1} iterations; '
        f"{false.sum()} trusted cells "
        f"({false.sum() * SPACING**3:.1f} mm3) have under 0.67 of the true conductivity; the worst "
        f"cell has "
        f"{share.min():.2f} of it and a trust of {trust.flat[share.argmin()]:.3f}; the times are "
        f"up to {np.nanmax(miss):.1f} ms off"
    )
    fails = result["verdict"].startswith("Converged") and false.sum() > 1000
    print(f"{name} {'FAILS' if fails else 'holds'}: {seen}")
    return int(fails)
