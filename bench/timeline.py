"""Sums a trace of `--timeline` by phase and node.

python bench/timeline.py trace.json                  # the mean thread, and the busiest nodes
python bench/timeline.py trace.json --nodes 1000     # every node
python bench/timeline.py trace.json --phase reverse
python bench/timeline.py trace.json --between 40 50  # from the buckets, in these seconds
"""

import argparse
import json
from collections import Counter
from collections.abc import Iterator
from pathlib import Path
from typing import Any

Parts = Counter[str]
WAITS_FOR_OTHERS = ("wait_neighbours", "wait_orders", "polling", "unreported")
MEAN = "mean of all nodes"


def total(track: dict[str, Any], phase: str | None, kind: str = "parts") -> Parts:
    """A track's figures in one phase, or in all."""
    sums: Parts = Counter()
    for name, figures in track["phases"].items():
        if phase in {None, name}:
            sums.update(figures[kind])
    return sums


def buckets(events: list[dict[str, Any]]) -> Iterator[tuple[str, float, float, Parts]]:
    """Each bucket's node, start, end and parts."""
    names = {e["pid"]: e["args"]["name"] for e in events if e["name"] == "process_name"}
    parts: Parts = Counter()
    for event in events:
        if event["ph"] != "X" or names[event["pid"]] == "job":
            continue
        if event["tid"] == event["pid"]:
            parts.update({event["name"]: event["dur"] / 1e6})
            continue
        # A bucket's details follow its parts.
        parts.update({"unreported": max(event["dur"] / 1e6 - parts.total(), 0)})
        yield names[event["pid"]], event["ts"] / 1e6, (event["ts"] + event["dur"]) / 1e6, parts
        parts = Counter()


def sums_between(events: list[dict[str, Any]], start: float, end: float) -> dict[str, Parts]:
    """Each node's parts in the buckets whose middles lie between these seconds."""
    sums: dict[str, Parts] = {}
    for node, begins, ends, parts in buckets(events):
        if start <= (begins + ends) / 2 <= end:
            sums.setdefault(node, Counter()).update(parts)
    return sums


def print_table(title: str, rows: dict[str, Parts], notes: dict[str, str] | None = None) -> None:
    """It leaves out the parts that are small in every row."""
    sums: Parts = Counter()
    for parts in rows.values():
        sums.update({name: value for name, value in parts.items() if value > parts.total() / 500})
    columns = [name for name, _ in sums.most_common()]
    width = max(map(len, [title, *rows]))
    print(f"\n{title:<{width}} {'seconds':>8}", *(f"{name:>8}" for name in columns))
    for row, parts in rows.items():
        cells = (f"{parts[name]:{max(len(name), 8)}.2f}" for name in columns)
        print(f"{row:<{width}} {parts.total():8.2f}", *cells, (notes or {}).get(row, ""))


def busiest(rows: dict[str, Parts], count: int) -> dict[str, Parts]:
    """The first `count` of them, then the median and the idlest."""

    def busy(node: str) -> float:
        return rows[node].total() - sum(rows[node][name] for name in WAITS_FOR_OTHERS)

    order = sorted(rows, key=busy, reverse=True)
    return {node: rows[node] for node in [*order[:count], order[len(order) // 2], order[-1]]}


def describe(node: dict[str, Any], phase: str | None) -> str:
    """Its work, its kernel's speed, and whom it waited for most in the whole job."""
    steps = total(node, phase, "also")["cell_steps"]
    rate = 1e9 * total(node, phase)["kernel"] * node["threads"] / max(steps, 1)
    awaited = ", ".join(f"{name} {time:.1f} s" for name, time in node["waited_for"].items())
    return f" {steps:.3g} cell-steps at {rate:.1f} ns; waited for {awaited or 'no node'}"


def print_story(trace: dict[str, Any]) -> None:
    """The faults and moves, and who set the pace."""
    data = trace["metadata"]
    print(
        f"{data['seconds']:.2f} s, {len(data['nodes'])} nodes, {data['saves']} saves,",
        f"buckets of {data['bucket_seconds']} s",
    )
    for event in trace["traceEvents"]:
        if event["name"].startswith("epoch "):
            print(f"{event['ts'] / 1e6:8.2f} s: {event['name']}")
    pace = data["pace"]
    for setter in pace["set_by"]:
        causes = ", ".join(f"{name} {time:.2f}" for name, time in setter["causes"].items())
        print(f"{setter['node']} set the pace for {setter['seconds']:.2f} s. Delay: {causes}")
    causes = ", ".join(f"{name} {time:.2f}" for name, time in pace["delay"].items())
    print(f"All delay: {causes or 'none'}. All nodes waited for {pace['all_waited']:.2f} s")


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("trace", type=Path)
    parser.add_argument("--nodes", type=int, default=16, help="how many of the busiest to show")
    part = parser.add_mutually_exclusive_group()
    part.add_argument("--phase", help="of the table of nodes")
    part.add_argument("--between", type=float, nargs=2, metavar="SECONDS")
    options = parser.parse_args()
    trace = json.loads(options.trace.read_text(encoding="utf-8"))
    data = trace["metadata"]
    if options.phase not in {None, *data["phases"]}:
        parser.error(f"this job's phases are {', '.join(data['phases'])}")
    print_story(trace)
    phases = {phase: total(data["mean"], phase) for phase in data["phases"]}
    print_table("mean thread", phases | {"all": total(data["mean"], None)})
    if options.between:
        rows = sums_between(trace["traceEvents"], *options.between)
        if MEAN not in rows:
            parser.error("no bucket has its middle between those seconds")
        print_table("node", {MEAN: rows.pop(MEAN)} | busiest(rows, options.nodes))
        return
    rows = {node["name"]: total(node, options.phase) for node in data["nodes"]}
    notes = {node["name"]: describe(node, options.phase) for node in data["nodes"]}
    print_table("node", busiest(rows, options.nodes), notes)


if __name__ == "__main__":
    main()
