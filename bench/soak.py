"""Forty users keep a running cluster busy with jobs of 512 blocks, while a node dies every minute.

    python3 bench/soak.py CLUSTER_FILE [--seconds 900] [--kill CMD --start CMD] [ARGUMENT...]

It fails if a job does, if a digest is not that of the undisturbed job, or if the leader changes
though its node lives. The nodes die in a random order, each once before any dies again. In the
commands, {node} stands for the node's name. They are not needed for a cluster that `adhex cluster
up` has made. Further arguments go to `adhex bench larchmont`, in place of the usual job's.
It needs only Python. Set ADHEX if the program is not on PATH.
"""

import argparse
import itertools
import json
import os
import random
import signal
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import chdir
from pathlib import Path

from many_users import add_users, faults_of, keep_busy, summary
from scale import adhex

USUAL_JOB = "--shape 128 128 128 --blocks 8 8 8 --steps 200"
SEEDS = 3


class Faults:
    """Kills nodes, and watches the leader."""

    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.status = adhex("status")
        self.killed: list[str] = []
        self.needless_changes: list[str] = []

    def run(self) -> None:
        names = [node["name"] for node in self.status["nodes"] if node["state"] == "up"]
        random.Random(self.options.seed).shuffle(names)
        end = time.monotonic() + self.options.seconds
        for node in itertools.cycle(names):
            time.sleep(self.options.every - self.options.dead)
            if time.monotonic() > end:
                return
            self.check_leader()
            self.kill(node)
            time.sleep(self.options.dead)
            self.start(node)
            self.check_leader(dead=node)

    def kill(self, node: str) -> None:
        self.killed.append(f"{node} (leader)" if node == self.status["leader"] else node)
        if self.options.kill:
            subprocess.run(self.options.kill.replace("{node}", node), shell=True, check=True)
        else:
            pid = self.options.cluster.parent / "nodes" / node / "pid"
            os.kill(int(pid.read_text()), signal.SIGKILL)

    def start(self, node: str) -> None:
        if self.options.start:
            subprocess.run(self.options.start.replace("{node}", node), shell=True, check=True)
        else:
            adhex("cluster", "restart-node", node, "--dir", self.options.cluster.parent)

    def check_leader(self, dead: str = "") -> None:
        before, self.status = self.status, adhex("status")
        if self.status["term"] != before["term"] and before["leader"] != dead:
            self.needless_changes.append(f"{before['leader']} lost the lead, though it lived")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("cluster", type=lambda text: Path(text).resolve())
    parser.add_argument("--users", type=int, default=40)
    parser.add_argument("--seconds", type=float, default=900)
    parser.add_argument("--every", type=float, default=60, help="seconds between deaths")
    parser.add_argument("--dead", type=float, default=20, help="seconds until it is started again")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--kill")
    parser.add_argument("--start")
    options, job = parser.parse_known_args()
    job = job or USUAL_JOB.split()
    os.environ["ADHEX_CLUSTER"] = str(options.cluster)
    known = {
        seed: adhex("bench", "larchmont", *job, "--seed", seed)["digest"]
        for seed in range(1, SEEDS + 1)
    }
    faults = Faults(options)
    with tempfile.TemporaryDirectory() as folder, chdir(folder), ThreadPoolExecutor() as pool:
        files = add_users(options.users)
        began = time.monotonic()
        harming = pool.submit(faults.run)
        results = keep_busy(files, job, options.seconds, SEEDS)
        seconds = time.monotonic() - began
    harming.result()
    faults.check_leader()
    if found := faults_of(results, known) + faults.needless_changes:
        sys.exit("\n".join([*found, f"killed: {faults.killed}"]))
    print(json.dumps({"jobs": len(results), "killed": faults.killed} | summary(results, seconds)))


if __name__ == "__main__":
    main()
