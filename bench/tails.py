"""The long tail of each phase of a job, and what its machines did until then, as a Markdown table.

    python bench/tails.py trace.json      # the file of `--timeline`

A machine has finished a phase at the end of the last bucket of that phase in which it worked. So
the times are only as fine as the buckets. Machines that left the job during the phase don't count.
"""

import argparse
import json
import math
from collections import Counter
from pathlib import Path
from typing import Any

from timeline import MEAN, Parts, buckets, sums_between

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


def phase_spans(events: list[dict[str, Any]]) -> dict[str, tuple[float, float]]:
    """From the first start of each phase to its last end. It suits a job of one beat."""
    spans: dict[str, tuple[float, float]] = {}
    for event in events:
        if event["ph"] == "X" and event["name"] in ("loading", "forward", "reverse", "finishing"):
            start, end = event["ts"] / 1e6, (event["ts"] + event["dur"]) / 1e6
            # A recovery loads again, in the middle of another phase.
            if event["name"] != "loading" or not spans:
                spans[event["name"]] = (spans.get(event["name"], (start, end))[0], end)
    return spans


def finishing_times(events: list[dict[str, Any]], start: float, end: float) -> list[float]:
    worked: dict[str, float] = {}
    present = set()
    for node, begins, ends, parts in buckets(events):
        if node == MEAN or begins >= end or ends <= start:
            continue
        if parts["kernel"] + parts["other"] + parts["saving"] > (ends - begins) / 100:
            worked[node] = min(ends, end)
        if ends >= end:
            present.add(node)
    return sorted(worked.get(node, start) for node in present)


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("trace", type=Path)
    events = json.loads(parser.parse_args().trace.read_text(encoding="utf-8"))["traceEvents"]
    columns = ["phase", "begins", "half done", "90% done", "last done", *USES]
    print("|", " | ".join(columns), "|\n" + "|---" * len(columns) + "|")
    for phase, (start, end) in phase_spans(events).items():
        times = finishing_times(events, start, end) or [end]
        half, most = (times[math.ceil(share * len(times)) - 1] for share in (0.5, 0.9))
        mean: Parts = sums_between(events, start, most).get(MEAN, Counter())
        cells = [phase, *(f"{time:.1f}" for time in (start, half, most, end))]
        for parts in USES.values():  # A phase that is shorter than a bucket may have none.
            cells.append(f"{sum(mean[part] for part in parts) / mean.total():.0%}" if mean else "")
        print("|", " | ".join(cells), "|")


if __name__ == "__main__":
    main()
