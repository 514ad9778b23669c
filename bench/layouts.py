"""Times the peers' gradient through `adhex run` with several `blocks`, and says where time went.

    taskset -c 0-15 python bench/layouts.py WORK_FOLDER --shape 256 256 128 --blocks 4,4,1 8,4,1

Figures are nanoseconds of one core for a cell-step. Without --blocks, the default is timed.
"""

import argparse
import json
import shutil
import subprocess
from pathlib import Path

from peer_job import write_peer_job

SHARES = "computing", "recomputing", "packing", "saving", "other", "waiting"


def time_job(job: Path, adhex: str, nodes: int) -> str:
    out = job.with_name("result")
    shutil.rmtree(out, ignore_errors=True)
    command = [adhex, "run", str(job), "--out", str(out), "--nodes", str(nodes)]
    subprocess.run(command, check=True, capture_output=True)
    result = json.loads((out / "result.json").read_text())
    scale = 1e9 / (result["job"]["simulated_cells"] * result["job"]["steps"])
    shares = " ".join(f"{result['effort'][share] * scale:.1f}" for share in SHARES)
    total = result["seconds"] * result["threads"] * scale
    return f"{result['job']['blocks']} x{nodes}: {total:.1f} = {shares}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("work", type=Path)
    parser.add_argument("--shape", type=int, nargs=3, default=[128, 128, 64])
    parser.add_argument("--steps", type=int, default=256)
    parser.add_argument("--kind", choices=["gradient", "forward"], default="gradient")
    parser.add_argument("--blocks", nargs="+", default=[""], metavar="X,Y,Z")
    parser.add_argument("--round-steps", type=int)
    parser.add_argument("--nodes", type=int, nargs="+", default=[1])
    parser.add_argument("--memory", help="for each node, such as 500MiB")
    parser.add_argument("--adhex", default="build/bin/adhex")
    options = parser.parse_args()

    job = write_peer_job(options.work, tuple(options.shape), options.steps)
    text = job.read_text().replace('"gradient"', f'"{options.kind}"')
    if options.round_steps:
        text = text.replace("[time]", f"[time]\nround_steps = {options.round_steps}")
    if options.memory:
        text += f'[resources]\nmemory_per_node = "{options.memory}"\n'
    for blocks in options.blocks:
        job.write_text(text.replace("[time]", f"blocks = [{blocks}]\n[time]") if blocks else text)
        for nodes in options.nodes:
            print(time_job(job, options.adhex, nodes), flush=True)


if __name__ == "__main__":
    main()
