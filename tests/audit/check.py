"""Holds a record from load.py against every promise. Exits with 1 if one is broken."""

import argparse
import json
import math
import shlex
import sys
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import passing_promises  # noqa: F401
import restored  # noqa: F401
from catalogue import CALLER, size_of
from history import History
from recorder import Call, read_record
from recovery_promises import has_coarse_grid
from registry import PROMISES
from undisturbed import differentiate_undisturbed, run_undisturbed


def violations(history: History) -> dict[str, list[str]]:
    """Those of each broken promise."""
    found = {name: sorted(set(check(history))) for name, check in PROMISES.items()}
    return {name: sentences for name, sentences in found.items() if sentences}


def expectations(
    program: list[str], calls: list[Call], known: dict[str, Any], jobs: int = 2
) -> Any:
    """`known`, and the undisturbed runs of the record's other recipes."""
    recipes = sorted({call["recipe"] for call in calls if "recipe" in call} - known.keys())
    recipes.sort(key=lambda recipe: -math.prod(size_of(recipe).shape))
    for call in calls:
        if (
            call["verb"] == "differentiate"
            and (key := f"{CALLER} {call['python_recipe']}") not in known
        ):
            known = known | {key: differentiate_undisturbed(call["python_recipe"])}
    with ThreadPoolExecutor(jobs) as pool:
        runs = pool.map(lambda recipe: run_undisturbed(program, recipe), recipes)
        return known | dict(zip(recipes, runs, strict=True))


def farthest(history: History, key: str) -> float:
    return max(expected.get(key) or 0.0 for expected in history.expected.values())


def extent(history: History) -> dict[str, Any]:
    """How much the record exercised, since an idle one breaks no promise."""
    summaries = history.summaries().values()
    return {
        "calls": Counter(f"{call['verb']} {call['code']}" for call in history.calls),
        "jobs": Counter(f"{line['kind']} {line['state']}" for line in history.final),
        "results": Counter(history.recipes[s["name"]].split("-")[1] for s in summaries),
        "results by nodes": Counter(s["nodes"] for s in summaries),
        "jobs with beats side by side": sum(
            any(seen.said.get("beats_at_once", 1) > 1 for seen in sightings)
            for sightings in history.sightings.values()
        ),
        "calls on passing jobs": Counter(
            f"{call['verb']} {call['code']}" for call in history.calls if "passing" in call
        ),
        "downloads": sum(bool(call["folder"]) for call in history.honest("result")),
        "recoveries": Counter(r["phase"] for s in summaries for r in s["recoveries"]),
        "moves off a draining node": sum(
            "is being drained" in r["cause"] for s in summaries for r in s["recoveries"]
        ),
        "downloads after a restore": sum("restored" in call for call in history.honest("result")),
        "longest job's seconds": max((s["seconds"] for s in summaries), default=0),
        "trespasses": sum("trespass" in call for call in history.calls),
        "bad jobs": sum("bad" in call for call in history.calls),
        "distance from the reference": farthest(history, "distance"),
        "distance from the dense run": farthest(history, "distance_from_dense"),
        "results with frozen tiles, dense reruns, coarse passes; and after a recovery": [
            (len(some), sum(bool(s["recoveries"]) for s in some))
            for some in (
                [s for s in summaries if size_of(history.recipes[s["name"]]).sleeps],
                [s for s in summaries if s["dense_reruns"]],
                [s for s in summaries if has_coarse_grid(s)],
            )
        ],
        "gradients that went on from a pause": sum(
            line["resumed"] for call in history.honest("differentiate") for line in call["lines"]
        ),
    }


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("record", type=Path)
    parser.add_argument("--program", type=shlex.split, required=True, help="the adhex command")
    parser.add_argument("--expected", type=Path, help="a file that keeps the undisturbed runs")
    parser.add_argument("--jobs", type=int, default=2, help="undisturbed runs at a time")
    options = parser.parse_args()
    calls, kept = read_record(options.record), options.expected
    known = json.loads(kept.read_text()) if kept and kept.exists() else {}
    history = History(calls, expectations(options.program, calls, known, options.jobs))
    if kept:
        kept.write_text(json.dumps(history.expected))
    broken = violations(history)
    print(json.dumps(extent(history), indent=1, sort_keys=True))
    for name in PROMISES:
        print(
            f"{name}: {'BROKEN' if name in broken else 'kept'}", *broken.get(name, []), sep="\n  "
        )
    return 1 if broken else 0


if __name__ == "__main__":
    sys.exit(main())
