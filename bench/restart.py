"""How long a cluster that keeps many jobs takes to serve again after a power cut.

    python bench/restart.py FOLDER [--jobs 20000] [--cuts 3]

It makes a cluster of four nodes in the folder, or uses the one that is there, and fills it with
small gradients. Then it kills all nodes at once, and times `cluster up` and the first new job.
Set ADHEX if the program is not on PATH.
"""

import argparse
import json
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import adhex as package
from scale import adhex

STIMULUS = {"center": [0, 0, 0], "radius": 1.2, "duration": 2, "amplitude": 0.5}
JOB = {
    "kind": "gradient",
    "accept": ["all"],
    "grid": {"shape": [8, 4, 2], "spacing": 0.25, "blocks": [2, 1, 1]},
    "time": {"dt": 0.05, "steps": 20},
    "tissue": {"sigma_l": 0.3, "sigma_t": 0.1},
    "beat": [{"observed": 1.0, "stimulus": [STIMULUS]}],
}


def run_job(cluster: package.Cluster, queue: str) -> None:
    cluster.submit(package.Job(JOB), queue=queue).wait()


def cut_power(folder: Path) -> None:
    pids = [int(file.read_text()) for file in folder.glob("nodes/*/pid")]
    for number in signal.SIGSTOP, signal.SIGKILL:
        for pid in pids:
            os.kill(pid, number)
    adhex("cluster", "down", "--dir", folder)


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("folder", type=Path)
    parser.add_argument("--jobs", type=int, default=20_000, help="to add")
    parser.add_argument("--cuts", type=int, default=3)
    options = parser.parse_args()
    up = ["cluster", "up", "--dir", options.folder]
    file = options.folder / "cluster.toml"
    adhex(*up, *([] if file.exists() else ["--nodes", 4, "--threads", 1, "--memory", "1GiB"]))
    try:
        cluster = package.Cluster(file)
        with ThreadPoolExecutor(16) as pool:
            list(pool.map(lambda job: run_job(cluster, f"q{job % 40}"), range(options.jobs)))
        for _ in range(options.cuts):
            time.sleep(10)
            cut_power(options.folder)
            began = time.monotonic()
            adhex(*up)
            serves = time.monotonic() - began
            run_job(package.Cluster(file), "first")
            seconds = {"serves": serves, "first_job": time.monotonic() - began}
            print(json.dumps({key: round(value, 1) for key, value in seconds.items()}), flush=True)
    finally:
        adhex("cluster", "down", "--dir", options.folder)


if __name__ == "__main__":
    main()
