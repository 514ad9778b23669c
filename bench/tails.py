"""The long tail of each phase of a job, and what its machines did until then, as a Markdown table.

    python bench/tails.py trace.json      # the file of `--timeline`

A fit comes back to a phase many times. The seconds count from the start of each such stretch, and
are summed over the stretches. So the column "last done" adds up to the job's time.

A machine has finished a stretch at the end of the last bucket in which it worked there. So the
times are only as fine as the buckets. Machines that left the job during the stretch don't count,
and one that had no work in it was done at its start.
"""

import argparse
import json
import math
from collections import Counter
from pathlib import Path
from typing import Any

from timeline import MEAN, Parts, buckets, total

USES = {
    "computing": ("kernel", "other", "other_jobs"),
    "sending": ("packing", "network", "sockets"),
    "saving": ("saving", "disk", "wait_disk"),
    "core taken": ("stolen", "preempted", "stalled"),
    "waits for ghosts": ("wait_neighbours", "wait_transit"),
    "waits for threads": ("polling", "idle"),
    "waits for orders": ("wait_orders",),
    "not in the job": ("unreported", "silent"),
}

Bucket = tuple[str, float, float, Parts]
Stretch = tuple[float, float]


def stretches_by_phase(events: list[dict[str, Any]]) -> dict[str, list[Stretch]]:
    """A long job's timeline merges its shortest stretches, which are then called `several`."""
    stretches: dict[str, list[Stretch]] = {}
    for event in events:
        if event["ph"] == "X" and "evaluation" in event.get("args", {}):
            start, end = event["ts"] / 1e6, (event["ts"] + event["dur"]) / 1e6
            stretches.setdefault(event["name"], []).append((start, end))
    return stretches


def finishing_times(all_buckets: list[Bucket], start: float, end: float) -> list[float]:
    worked: dict[str, float] = {}
    present = set()
    for node, begins, ends, parts in all_buckets:
        if node == MEAN or begins >= end or ends <= start:
            continue
        if parts["kernel"] + parts["other"] + parts["saving"] > (ends - begins) / 100:
            worked[node] = min(ends, end)
        if ends >= end:
            present.add(node)
    return sorted(worked.get(node, start) for node in present) or [end]


def mean_between(all_buckets: list[Bucket], start: float, end: float) -> dict[str, float]:
    sums: dict[str, float] = {}
    for node, begins, ends, parts in all_buckets:
        share = (min(ends, end) - max(begins, start)) / (ends - begins)
        if node == MEAN and share > 0:
            for name, seconds in parts.items():
                sums[name] = sums.get(name, 0) + share * seconds
    return sums


def row(all_buckets: list[Bucket], stretches: list[Stretch], whole: Parts) -> list[str]:
    """`whole` has the mean thread's time in all the stretches, which is exact."""
    until_most: Parts = Counter(whole)
    half = most = last = 0.0
    for start, end in stretches:
        times = finishing_times(all_buckets, start, end)
        of_half, of_most = (times[math.ceil(share * len(times)) - 1] for share in (0.5, 0.9))
        half, most, last = half + of_half - start, most + of_most - start, last + end - start
        until_most.subtract(mean_between(all_buckets, of_most, end))
    until_most = +until_most
    cells = [str(len(stretches)), *(f"{time:.1f}" for time in (half, most, last))]
    for parts in USES.values():
        used = sum(until_most[part] for part in parts)
        cells.append(f"{used / until_most.total():.0%}" if until_most else "")
    return cells


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("trace", type=Path)
    trace = json.loads(parser.parse_args().trace.read_text(encoding="utf-8"))
    all_buckets = list(buckets(trace["traceEvents"]))
    columns = ["phase", "stretches", "half done", "90% done", "last done", *USES]
    print("|", " | ".join(columns), "|\n" + "|---" * len(columns) + "|")
    for phase, stretches in stretches_by_phase(trace["traceEvents"]).items():
        cells = row(all_buckets, stretches, total(trace["metadata"]["mean"], phase))
        print("|", " | ".join([phase, *cells]), "|")


if __name__ == "__main__":
    main()
