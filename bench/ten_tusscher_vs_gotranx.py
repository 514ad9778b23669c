"""ten Tusscher on one core, in alternating runs: adhex against the C that gotranx generates.

The peer steps cells alone, with no diffusion, activation times or checks. Its time is processor
time, and adhex's is the whole job's on the wall. Most cells of so short a run are at rest, which
suits adhex's table, so adhex also takes a front through the whole Niederer slab.
"""

import argparse
import json
import math
import os
import subprocess
import sys
import tempfile
import tomllib
from pathlib import Path
from typing import Any

import numpy as np

ROOT = Path(__file__).resolve().parents[1]
PROGRAM = os.environ.get("ADHEX_PROGRAM", str(ROOT / "build/bin/adhex"))
SHAPE = [32, 32, 64]
SLAB = {"shape": [101, 36, 16], "spacing": 0.2}
SLAB_STEPS = 6500
GATES = ["m", "h", "j", "Xr1", "Xr2", "Xs", "r", "s", "d", "f", "f2", "fCass"]


def build_peers(ode: Path, folder: Path) -> list[Path]:
    """The program as generated, and vectorised."""
    stiff = [word for gate in GATES for word in ("-s", gate)]
    options = [
        "--scheme",
        "hybrid_rush_larsen",
        "--no-remove-singularities",
        "--format",
        "none",
        "-o",
        str(folder / "generated"),
    ]
    subprocess.run([sys.executable, "-m", "gotranx", "ode2c", ode, *stiff, *options], check=True)
    source = ROOT / "bench/peers/gotranx_cells.c"
    flags = ["-Ofast", "-march=native", "-mprefer-vector-width=512", f"-I{folder}"]
    programs = [folder / "PLAIN", folder / "VECTORISED"]
    for program in programs:
        subprocess.run(
            ["gcc", *flags, f"-D{program.name}", source, "-o", program, "-lm"], check=True
        )
    return programs


def ns_a_cell_step(seconds: float, shape: list[int], steps: int) -> float:
    return seconds * 1e9 / (math.prod(shape) * steps)


def run_peer(program: Path, steps: int) -> float:
    seconds, voltage = map(float, subprocess.check_output([program, str(steps)]).split())
    if not 0 < voltage < 60:
        raise SystemExit(f"an excited cell of {program.name} ended at {voltage} mV")
    return ns_a_cell_step(seconds, SHAPE, steps)


def run_adhex(kind: str, grid: dict[str, Any], steps: int, folder: Path) -> float:
    job = tomllib.loads((ROOT / "examples/niederer/job.toml").read_text())
    job |= {"kind": kind, "accept": ["coarse-grid"], "time": {"dt": 0.01, "steps": steps}}
    job["grid"] |= grid | {"blocks": [1, 1, 1]}
    job["beat"][0]["observed"] = 1.0
    (folder / "job.json").write_text(json.dumps(job))
    with tempfile.TemporaryDirectory() as out:
        command = [PROGRAM, "run", str(folder / "job.json"), "--threads", "1", "--json"]
        seconds = json.loads(subprocess.check_output([*command, "--out", out]))["seconds"]
    return ns_a_cell_step(seconds, grid["shape"], steps)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("ode", type=Path, help="tentusscher_panfilov_2006_epi_cell.ode")
    parser.add_argument("--steps", type=int, default=300)
    parser.add_argument("--repeats", type=int, default=3)
    options = parser.parse_args()
    rows = []
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        peers = build_peers(options.ode, folder)
        print("ns a cell-step: adhex forward, gradient, whole slab; gotranx plain, vectorised")
        for _ in range(options.repeats):
            row = [
                run_adhex("forward", {"shape": SHAPE}, options.steps, folder),
                run_adhex("gradient", {"shape": SHAPE}, options.steps, folder),
                run_adhex("forward", SLAB, SLAB_STEPS, folder),
                *(run_peer(peer, options.steps) for peer in peers),
            ]
            rows.append(row)
            print(np.round(row, 1), flush=True)
    print("median", np.median(rows, axis=0).round(1))


if __name__ == "__main__":
    main()
