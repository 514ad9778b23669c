"""The client's part of a fit, by several builds in turns: before the job, and after it.

    python bench/client_times.py WORK_FOLDER heart slab --adhex OTHER_BUILD build/bin/adhex

Each job is fitted once, briefly, on a lasting cluster of the last build. Then each build checks
it, and writes its result by the command and fetches it from Python. The folders must have the same
bytes. The slab has a time in every cell, as the main job has, but all cells are paced at once.
"""

import argparse
import hashlib
import json
import os
import shutil
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import numpy as np
import planted_slab
import versus_build

FETCH = "import adhex, sys; adhex.Cluster(sys.argv[1]).future(sys.argv[2]).result()"


def heart(options: argparse.Namespace) -> versus_build.Job:
    job: versus_build.Job = json.loads(Path(versus_build.heart_fit(options, 0.25)[1]).read_text())
    job["fit"] |= {"iterations": 1, "coarse": 4}
    return job


def slab(options: argparse.Namespace) -> versus_build.Job:
    planted_slab.make(options.work, options.shape)
    noise = np.random.default_rng(1).standard_normal(options.shape, np.float32)
    np.save(options.work / "observed.npy", 0.9 + 0.05 * noise)
    job: versus_build.Job = json.loads((options.work / "fit.json").read_text())
    everywhere = {"lo": [-1] * 3, "hi": [999] * 3, "duration": 2, "amplitude": 0.5}
    job["beat"][0]["stimulus"], job["time"]["steps"] = [everywhere], 64
    job["fit"] |= {"iterations": 1, "screen": False, "pinned": True}
    return job


def timed(what: str, command: list[Any], python_path: str = "") -> None:
    start, environment = time.monotonic(), os.environ | {"PYTHONPATH": python_path}
    quiet = subprocess.DEVNULL
    with subprocess.Popen(command, stdout=quiet, stderr=quiet, env=environment) as process:
        _, status, usage = os.wait4(process.pid, 0)
    assert status == 0, command
    print(
        f"{what}: {time.monotonic() - start:.2f} s, {usage.ru_utime + usage.ru_stime:.0f} s of "
        f"processor, {usage.ru_maxrss / 2**20:.1f} GiB",
        flush=True,
    )


def hashes(folder: Path) -> dict[str, str]:
    def of(file: Path) -> tuple[str, str]:
        with file.open("rb") as opened:
            return file.name, hashlib.file_digest(opened, "sha256").hexdigest()

    with ThreadPoolExecutor() as pool:
        return dict(pool.map(of, folder.iterdir()))


def compare(options: argparse.Namespace, name: str, cluster: Path) -> None:
    file, out = options.work / f"quick-{name}.json", options.work / "out"
    job = {"heart": heart, "slab": slab}[name](options) | {"resources": {"save_every": 0}}
    file.write_text(json.dumps(job))
    there = ["--cluster", str(cluster)]
    number = subprocess.check_output([options.adhex[-1], "submit", file, *there], text=True).strip()
    shutil.rmtree(out, ignore_errors=True)
    subprocess.check_output([options.adhex[-1], "result", number, "--out", out, *there])
    first = hashes(out)
    for _ in range(options.runs):
        for build, program in enumerate(options.adhex):
            shutil.rmtree(out)
            label, package = f"{name} {build}", str(Path(program).parents[1] / "python")
            timed(f"{label} check", [program, "check", file])
            timed(f"{label} result", [program, "result", number, "--out", out, *there])
            assert hashes(out) == first
            timed(f"{label} Python", [sys.executable, "-c", FETCH, cluster, number], package)
    shutil.rmtree(out)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("work", type=Path)
    parser.add_argument("jobs", nargs="+", choices=["heart", "slab"])
    parser.add_argument("--adhex", nargs="+", default=["build/bin/adhex"], help="builds to compare")
    parser.add_argument("--threads", type=int, default=4, help="of the one node")
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--shape", type=int, nargs=3, default=(512, 512, 256), help="the slab's")
    parser.add_argument("--data", type=Path, help="the ventricles' folder: see ventricles.py")
    parser.set_defaults(steps=4000, memory=None, nodes=1)
    options = parser.parse_args()
    options.shape = tuple(options.shape)
    options.work.mkdir(parents=True, exist_ok=True)
    manage, place = [options.adhex[-1], "cluster"], ["--dir", options.work / "cluster"]
    size = ["--nodes", "1", "--threads", str(options.threads)]
    subprocess.run([*manage, "up", *place, *size], check=True, capture_output=True)
    try:
        for name in options.jobs:
            compare(options, name, options.work / "cluster/cluster.toml")
    finally:
        subprocess.run([*manage, "down", *place], check=True, capture_output=True)


if __name__ == "__main__":
    main()
