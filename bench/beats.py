"""Times a job of several beats through `adhex run`, on more and more nodes.

    python bench/beats.py WORK_FOLDER --beats 4 --blocks 2,1,1 --threads 2 --nodes 1 2 4

With as many threads on a node as the job has blocks, only beats side by side can use a second one.
"""

import argparse
import json
import shutil
import subprocess
from pathlib import Path

from peer_job import write_peer_job

FIT = '[fit]\nparameters = ["scale"]\nbounds.scale = [0.8, 1.1]\niterations = 3\n'


def write_job(options: argparse.Namespace) -> Path:
    job = write_peer_job(options.work, tuple(options.shape), options.steps)
    head, beat = job.read_text().split("[[beat]]")
    head = head.replace('"gradient"', f'"{options.kind}"')
    head = head.replace("[time]", f"blocks = [{options.blocks}]\n[time]")
    if options.kind == "fit":  # Its runs end long before a front has crossed the grid.
        head = 'accept = ["unreached-tissue"]\n' + head
    job.write_text(head + options.beats * f"[[beat]]{beat}" + FIT * (options.kind == "fit"))
    return job


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("work", type=Path)
    parser.add_argument("--shape", type=int, nargs=3, default=[128, 64, 64])
    parser.add_argument("--steps", type=int, default=1000)
    parser.add_argument("--kind", choices=["gradient", "forward", "fit"], default="gradient")
    parser.add_argument("--beats", type=int, default=4)
    parser.add_argument("--blocks", default="2,1,1", metavar="X,Y,Z")
    parser.add_argument("--threads", default="2", help="of each node")
    parser.add_argument("--nodes", nargs="+", default=["1", "2", "4"])
    parser.add_argument("--adhex", default="build/bin/adhex")
    options = parser.parse_args()

    job = write_job(options)
    out = job.with_name("result")
    for nodes in options.nodes:
        shutil.rmtree(out, ignore_errors=True)
        command = [options.adhex, "run", job, "--out", out, "--threads", options.threads]
        subprocess.run([*command, "--nodes", nodes], check=True, stdout=subprocess.DEVNULL)
        result = json.loads((out / "result.json").read_text())
        print(f"{result['nodes']} nodes: {result['seconds']:.2f} s, {result['digest']}", flush=True)


if __name__ == "__main__":
    main()
