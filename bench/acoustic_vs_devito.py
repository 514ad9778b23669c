"""One acoustic gradient in adhex and in Devito, in alternating runs, checked to be the same.

All work in double, on huge pages, and in memory that they have touched before: adhex's node has run
the job once, and that first time is printed too. Devito runs with checkpoints, in about the memory
that adhex takes, and with `--whole` also with the whole forward wavefield. Its operators are
compiled and its block sizes tuned before it is timed, and the time that Python takes to call it is
left out. adhex's time is the job's, from loading its inputs to storing its result.
"""

import argparse
import os
import sys
from typing import Any

import adhex
import numpy as np
from acoustic_in_devito import DT, SPACING, Devito, Problem

# Devito allocates through malloc, which reads this only when a process starts.
HUGE_PAGES = {"GLIBC_TUNABLES": "glibc.malloc.hugetlb=1"}


def job_of(problem: Problem, options: argparse.Namespace) -> adhex.Job:
    pulse = {"center": list(problem.source), "radius": 0.1, "wavelet": problem.wavelet}
    beat = {"receivers": problem.receivers, "observed": problem.observed}
    time: dict[str, Any] = {"dt": DT, "steps": problem.steps, "dense": options.dense}
    return adhex.Job(
        {
            "kind": "gradient",
            "accept": ["coarse-step"],
            "grid": {"spacing": SPACING} | ({"blocks": options.blocks} if options.blocks else {}),
            "time": time | ({"round_steps": options.round_steps} if options.round_steps else {}),
            "model": {"name": "acoustic", "speed": problem.speed, "damping": problem.damping},
            "beat": [beat | {"stimulus": [pulse | {"amplitude": 1.0}]}],
        }
    )


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "--shape", "--side", type=int, nargs="+", default=[160], help="1 or 3 sides"
    )
    parser.add_argument("--steps", type=int, default=300)
    parser.add_argument("--threads", type=int, default=1)
    # These gain nothing, and are off to time the usual job. The first three each take an advantage
    # from adhex, and the last gives Devito one. Turn them on for a harder comparison. See
    # journal/acoustic-retuning.md, and journal/acoustic-speed.md for the figures.
    parser.add_argument("--rough", action="store_true", help="no two planes have one damping")
    parser.add_argument("--spread", action="store_true", help="receivers all over the grid")
    parser.add_argument("--dense", action="store_true", help="adhex too computes every cell")
    parser.add_argument("--whole", action="store_true", help="Devito also without checkpoints")
    parser.add_argument("--blocks", type=int, nargs=3, help="by default adhex chooses")
    parser.add_argument("--round-steps", type=int, help="likewise")
    parser.add_argument("--repeats", type=int, default=5)
    return parser.parse_args()


def compare(problem: Problem, cluster: adhex.Cluster, options: argparse.Namespace) -> None:
    job = job_of(problem, options)
    first = cluster.run(job).info
    print(f"adhex first takes {first['seconds']:.2f} s, computing {first['computed_share']:.0%}")
    os.environ |= {"DEVITO_LANGUAGE": "openmp", "DEVITO_LOGGING": "ERROR", "OMP_PROC_BIND": "true"}
    os.environ |= {"OMP_NUM_THREADS": str(options.threads)}
    ways = (False, True) if options.whole else (False,)
    peers = [Devito(problem, options.threads, whole) for whole in ways]
    print("seconds of adhex, then of Devito")
    rows = []
    for _ in range(options.repeats):
        ours = cluster.run(job)
        found = ours.gradient("speed")
        theirs, gradients = zip(*(peer.gradient() for peer in peers), strict=True)
        rows.append((ours.info["seconds"], *theirs))
        error = max(np.abs(found - other).max() for other in gradients) / np.abs(found).max()
        print(np.round(rows[-1], 2), f"gradients differ by {error:.1e}", flush=True)
        if not error < 1e-10:
            sys.exit("the gradients disagree")
    print("median", np.round(np.median(rows, axis=0), 2))


def main() -> None:
    options = parse()
    if not HUGE_PAGES.keys() <= os.environ.keys():
        os.execve(sys.executable, sys.orig_argv, os.environ | HUGE_PAGES)
    for name in HUGE_PAGES:
        del os.environ[name]  # The node runs as it does for anyone.
    shape = tuple(np.broadcast_to(options.shape, 3).tolist())
    problem = Problem(shape, options.steps, options.rough, options.spread)
    with adhex.Cluster(nodes=1, threads=options.threads) as cluster:
        compare(problem, cluster, options)


if __name__ == "__main__":
    main()
