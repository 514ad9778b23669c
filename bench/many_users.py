"""Gradients an hour, while several users each keep one Larchmont job on a running cluster.

    python3 bench/many_users.py CLUSTER_FILE [--users 8] [--seconds 600] [ARGUMENT...]

The file is the operator's. Further arguments go to `adhex bench larchmont`, in place of 512 x 512 x
256 cells in 4 x 4 x 4 blocks. No job is submitted after so many seconds, and the time counts until
the last has ended. The users take the same seeds in different orders, and the digests must agree.
It needs only Python, and works with 0.3.0 too. Set ADHEX if the program is not on PATH.
"""

import argparse
import json
import os
import statistics
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import chdir
from pathlib import Path
from typing import Any

from scale import adhex

USUAL_JOB = "--shape 512 512 256 --blocks 4 4 4"


def add_users(count: int) -> list[str]:
    """Their files, in the current folder."""
    for number in range(count):
        adhex("user", "add", f"user{number}")
    return [f"user{number}.toml" for number in range(count)]


def keep_busy(
    files: list[str], job: list[str], seconds: float, seeds: int, timelines: Path | None = None
) -> list[Any]:
    """Each user runs one job after another. Gives all results, with `user`, `seed` and `waited`."""
    end = time.monotonic() + seconds

    def act(user: int) -> list[Any]:
        results: list[Any] = []
        while (began := time.monotonic()) < end or not results:
            seed = (user + len(results)) % seeds + 1
            own = ["--seed", seed, "--cluster", files[user]]
            if timelines:
                own += ["--timeline", timelines / f"user{user}-{len(results)}.json"]
            result = adhex("bench", "larchmont", *job, *own)
            waited = time.monotonic() - began
            results.append({**(result or {}), "user": user, "seed": seed, "waited": waited})
            if "digest" not in results[-1]:
                break
            adhex("remove", result["id"], "--cluster", files[user])
        return results

    with ThreadPoolExecutor(len(files)) as pool:
        return [result for own in pool.map(act, range(len(files))) for result in own]


def faults_of(results: list[Any], known: dict[int, str]) -> list[str]:
    """The jobs that failed, or whose digest is not the `known` one, or the first, of their seed."""
    faults = []
    for result in results:
        if "digest" not in result:
            faults.append(f"a job failed: {result}")
        elif known.setdefault(result["seed"], result["digest"]) != result["digest"]:
            faults.append(f"job {result['id']} has another digest than its seed's")
    return faults


def summary(results: list[Any], seconds: float) -> dict[str, Any]:
    threads = sum(node["threads"] for node in adhex("status")["nodes"] if node["state"] == "up")

    def mean(*parts: str) -> float:
        return float(statistics.mean(sum(r["effort"][part] for part in parts) for r in results))

    kernel, rest = mean("computing", "recomputing"), mean("packing", "saving", "other")
    users = sorted({result["user"] for result in results})
    return {
        "gradients_an_hour": round(3600 * len(results) / seconds, 1),
        "seconds_each": round(seconds / len(results), 2),
        "of_which_kernel": round(kernel / threads, 2),
        "of_which_other_work": round(rest / threads, 2),
        "ghost_gb": round(mean("ghost_bytes") / 1e9, 2),
        "saved_gb": round(mean("saved_bytes") / 1e9, 2),
        "nodes": sorted({result["nodes"] for result in results}),
        "recoveries": sum(len(result["recoveries"]) for result in results),
        "jobs_by_user": [sum(result["user"] == user for result in results) for user in users],
        "mean_wait": round(statistics.mean(result["waited"] for result in results), 1),
        "longest_wait": round(max(result["waited"] for result in results), 1),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("cluster", type=lambda text: Path(text).resolve())
    parser.add_argument("--users", type=int, default=8)
    parser.add_argument("--seconds", type=float, default=600)
    parser.add_argument("--seeds", type=int, default=4)
    parser.add_argument("--results", type=argparse.FileType("w"), help="gets each job's result")
    parser.add_argument("--timelines", type=lambda text: Path(text).resolve(), help="a folder")
    options, job = parser.parse_known_args()
    os.environ["ADHEX_CLUSTER"] = str(options.cluster)
    with tempfile.TemporaryDirectory() as folder, chdir(folder):
        files = add_users(options.users)
        began = time.monotonic()
        job = job or USUAL_JOB.split()
        results = keep_busy(files, job, options.seconds, options.seeds, options.timelines)
        seconds = time.monotonic() - began
    if options.results:
        json.dump(results, options.results)
    if faults := faults_of(results, {}):
        sys.exit("\n".join(faults))
    print(json.dumps(summary(results, seconds)))


if __name__ == "__main__":
    main()
