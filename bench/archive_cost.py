"""What an archive costs a fit: processor time, wall time and bytes, on this machine.

    python3 bench/archive_cost.py build/bin/adhex plain archived plain archived

Each word after the program runs all cases, without or with an archive.
"""

import json
import resource
import subprocess
import sys
import tempfile
import time
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

import numpy as np


class Case(NamedTuple):
    shape: tuple[int, int, int]
    blocks: tuple[int, int, int]
    steps: int
    iterations: int
    nodes: int
    threads: int


CASES = {
    "tiny": Case((24, 16, 8), (3, 2, 2), 300, 60, nodes=2, threads=1),
    "many-blocks": Case((64, 64, 32), (8, 8, 4), 200, 4, nodes=4, threads=4),
    "one-node": Case((64, 64, 32), (2, 2, 2), 1000, 6, nodes=1, threads=8),
    "four-nodes": Case((64, 64, 32), (4, 2, 2), 1000, 6, nodes=4, threads=4),
}


def write_fit(folder: Path, case: Case) -> Path:
    random = np.random.default_rng(0)
    np.save(folder / "sigma.npy", random.uniform(0.25, 0.3, case.shape))
    distance = 0.25 * np.linalg.norm(np.indices(case.shape), axis=0)
    np.save(folder / "times.npy", distance / 0.35 + random.normal(0, 0.1, case.shape))
    (folder / "fit.toml").write_text(f"""kind = "fit"
accept = ["all"]
grid = {{ shape = {list(case.shape)}, spacing = 0.25, blocks = {list(case.blocks)} }}
time = {{ dt = 0.025, steps = {case.steps} }}
tissue = {{ sigma_l = "sigma.npy", sigma_t = 0.1 }}
[[beat]]
observed = "times.npy"
stimulus = [{{ center = [1, 1, 1], radius = 1.5, duration = 2, amplitude = 0.5 }}]
[fit]
parameters = ["sigma_l"]
bounds = {{ sigma_l = [0.05, 0.4] }}
iterations = {case.iterations}
coarse = false
""")
    return folder / "fit.toml"


def processor_seconds() -> float:
    used = resource.getrusage(resource.RUSAGE_CHILDREN)
    return used.ru_utime + used.ru_stime


def measure(program: str, case: Case, folder: Path, *, archived: bool) -> str:
    command = [program, "run", str(write_fit(folder, case)), "--out", f"{folder}/out"]
    command += ["--nodes", str(case.nodes), "--threads", str(case.threads)]
    command += ["--archive", f"{folder}/archive"] if archived else []
    sizes = {}
    before, began = processor_seconds(), time.monotonic()
    with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as run:
        while run.poll() is None:
            time.sleep(0.02)
            for file in folder.glob("archive/*/*[ky]"):
                with suppress(FileNotFoundError):
                    sizes[file.name] = file.stat().st_size
    wall, processor = time.monotonic() - began, processor_seconds() - before
    result = json.loads((folder / "out/result.json").read_text())
    entries = sum(name.endswith(".entry") for name in sizes)
    return (
        f"processor {processor:.2f} s, wall {wall:.2f} s, {len(result['history']) - 1} iterations, "
        f"{entries} entries, {sum(sizes.values()) / 1e6:.1f} MB, digest {result['digest'][:8]}"
    )


def main() -> None:
    program, *modes = sys.argv[1:]
    for mode in modes:
        for name, case in CASES.items():
            with tempfile.TemporaryDirectory() as folder:
                figures = measure(program, case, Path(folder), archived=mode == "archived")
            print(f"{name} {mode}: {figures}", flush=True)


if __name__ == "__main__":
    main()
