"""What an archive costs a fit: processor time, wall time and bytes, on this machine.

    python3 bench/archive_cost.py build/bin/adhex plain archived plain archived

Each word after the program runs all cases, without or with an archive. `lasting` and
`lasting-archived` run them on a lasting cluster, whose archive it then is.
"""

import json
import os
import resource
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager, nullcontext, suppress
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


def processor_seconds(folder: Path) -> float:
    """Of the commands that have ended, and of a lasting cluster's nodes and their etcd."""
    used = resource.getrusage(resource.RUSAGE_CHILDREN)
    seconds = used.ru_utime + used.ru_stime
    for file in folder.glob("cluster/nodes/*/pid"):
        node = file.read_text().strip()
        lists = Path("/proc", node).glob("task/*/children")
        for pid in [node, *(child for found in lists for child in found.read_text().split())]:
            fields = Path("/proc", pid, "stat").read_text().rsplit(")", 1)[1].split()
            seconds += (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")
    return seconds


@contextmanager
def lasting_cluster(program: str, folder: Path, options: list[str]) -> Iterator[list[str]]:
    """Gives the options by which a command uses it."""
    place = ["--dir", f"{folder}/cluster"]
    try:
        subprocess.run(
            [program, "cluster", "up", *place, *options], capture_output=True, check=True
        )
        yield ["--cluster", f"{folder}/cluster/cluster.toml"]
    finally:
        subprocess.run([program, "cluster", "down", *place], capture_output=True, check=True)


def measure(program: str, case: Case, folder: Path, options: list[str]) -> str:
    job = str(write_fit(folder, case))
    sizes = {}
    before, began = processor_seconds(folder), time.monotonic()
    words = ["run", job]
    if "--cluster" in options:
        submit = [program, "submit", job, *options]
        words = [
            "result",
            subprocess.check_output(submit, stderr=subprocess.DEVNULL, text=True).strip(),
        ]
    command = [program, *words, "--out", f"{folder}/out", *options]
    with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as run:
        while run.poll() is None:
            time.sleep(0.02)
            with suppress(FileNotFoundError):
                for file in folder.glob("archive/**/*[ky]"):
                    sizes[file.name] = file.stat().st_size
    wall, processor = time.monotonic() - began, processor_seconds(folder) - before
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
            with tempfile.TemporaryDirectory() as scratch:
                folder = Path(scratch)
                options = ["--nodes", str(case.nodes), "--threads", str(case.threads)]
                options += ["--archive", f"{folder}/archive"] if "archived" in mode else []
                lasts = "lasting" in mode
                with (
                    lasting_cluster(program, folder, options)
                    if lasts
                    else nullcontext(options) as given
                ):
                    figures = measure(program, case, folder, given)
            print(f"{name} {mode}: {figures}", flush=True)


if __name__ == "__main__":
    main()
