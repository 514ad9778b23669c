"""How calm a large cluster is: its start, a job's false alarms, and its nodes' sockets.

    python3 bench/large_cluster.py start [--watch SECONDS]    begin it before the nodes
    python3 bench/large_cluster.py job --blocks 16 16 8       any options of `adhex bench larchmont`
    python3 bench/large_cluster.py nodes                      on each machine that runs nodes
    python3 bench/large_cluster.py load                       there too, while its node runs

`load` prints a line of CSV each second: the hundredths of a core that went to each use, and the
network's traffic. The others print one line of JSON. The start's time is `all_up_at` of `start`,
less the latest `started_at` of `nodes`; both are Unix times. Set ADHEX_CLUSTER to the cluster's
file, and ADHEX if the program is not on PATH. `nodes` and `load` see those that were given that
file with `--cluster FILE`.
It needs only Python itself.
"""

import argparse
import json
import os
import shlex
import statistics
import subprocess
import time
import tomllib
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import Any

ADHEX = shlex.split(os.environ.get("ADHEX", "adhex"))


def adhex(*arguments: object, timeout: float | None = 15) -> Any:
    """What the command prints as JSON, or None if it fails or takes too long."""
    command = [*ADHEX, *map(str, arguments), "--json"]
    try:
        done = subprocess.run(command, capture_output=True, timeout=timeout)
    except subprocess.TimeoutExpired:
        return None
    return json.loads(done.stdout or "null") if done.returncode == 0 else None


class Watch:
    """Asks for the status once a second, so it misses a leader that lasts for less."""

    def __init__(self) -> None:
        self.leaders: dict[int, str] = {}
        self.marked_down: set[str] = set()
        self.up = 0

    def until(self, done: Callable[[], bool]) -> None:
        while True:
            if status := adhex("status"):
                self.leaders[status["term"]] = status["leader"]
                nodes = status["nodes"]
                self.marked_down |= {node["name"] for node in nodes if node["state"] == "down"}
                self.up = sum(node["state"] == "up" for node in nodes)
            if done():
                return
            time.sleep(1)

    def findings(self) -> dict[str, Any]:
        return {"leaders": list(self.leaders.values()), "marked_down": sorted(self.marked_down)}


def start(seconds_to_watch: float) -> dict[str, Any]:
    listed = len(tomllib.loads(Path(os.environ["ADHEX_CLUSTER"]).read_text())["nodes"])
    watch = Watch()
    watch.until(lambda: watch.up >= listed)
    all_up_at = time.time()
    watch.until(lambda: time.time() >= all_up_at + seconds_to_watch)
    return {"nodes": listed, "all_up_at": round(all_up_at, 1), **watch.findings()}


def job(options: list[str]) -> dict[str, Any]:
    began = time.time()
    command = [*ADHEX, "bench", "larchmont", "--detach", "--json", *options]
    number = json.loads(subprocess.check_output(command))["id"]
    submitted = time.time()
    status: dict[str, Any] = {}
    stepping: list[float] = []

    def has_ended() -> bool:
        status.update(adhex("status", number) or {})
        if status.get("step"):
            stepping.append(round(time.time() - submitted, 1))
        return status.get("state") in ("done", "refused", "cancelled")

    watch = Watch()
    watch.until(has_ended)
    return {
        "job": number,
        "state": status["state"],
        "seconds_to_submit": round(submitted - began, 1),
        "seconds_to_first_step": min(stepping, default=None),
        "seconds": round(time.time() - submitted, 1),
        "epochs": status["epoch"],
        "recoveries": [[one["seconds"], one["cause"]] for one in status["recoveries"]],
        **watch.findings(),
    }


def look_at(process: Path) -> dict[str, float] | None:
    """The process's figures, if it is a node that was started with this cluster's file."""
    words = (process / "cmdline").read_text().split("\0")
    if "node" not in words[1:5] or "--cluster" not in words:
        return None
    file = process / "cwd" / words[words.index("--cluster") + 1]
    if not file.samefile(os.environ["ADHEX_CLUSTER"]):
        return None
    sockets = 0
    for descriptor in (process / "fd").iterdir():
        with suppress(FileNotFoundError):
            sockets += os.readlink(descriptor).startswith("socket:")
    fields = (process / "stat").read_text().rpartition(")")[2].split()
    user, system, start = (int(fields[place]) / os.sysconf("SC_CLK_TCK") for place in (11, 12, 19))
    return {
        "pid": int(process.name),
        "sockets": sockets,
        "processor_seconds": round(user + system, 2),
        "started_at": round(time.time() - time.clock_gettime(time.CLOCK_BOOTTIME) + start, 1),
    }


def find_nodes() -> list[dict[str, float]]:
    found = []
    for process in Path("/proc").glob("[0-9]*"):
        with suppress(OSError, UnicodeError):
            if figures := look_at(process):
                found.append(figures)
    return found


def nodes() -> dict[str, Any]:
    found = find_nodes()
    summary: dict[str, Any] = {"nodes": len(found)}
    for key in sorted(found[0].keys() - {"pid"}) if found else ():
        values = sorted(figures[key] for figures in found)
        summary[key] = {"median": statistics.median_low(values), "highest": values[:-6:-1]}
    return summary


def counters(node: Path) -> dict[str, int]:
    """The machine's ticks, those of the node's threads, and the machine's traffic, so far."""
    names = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
    counts = dict(zip(names, map(int, Path("/proc/stat").read_text().split()[1:9]), strict=True))
    counts |= {"event_thread": 0, "compute_threads": 0, "other_threads": 0}
    for thread in (node / "task").iterdir():
        with suppress(OSError):
            name, _, rest = (thread / "stat").read_text().rpartition(")")
            kind = "compute_threads" if name.endswith("compute") else "other_threads"
            counts["event_thread" if thread.name == node.name else kind] += sum(
                map(int, rest.split()[11:13])
            )
    lines = Path("/proc/net/snmp").read_text().splitlines()
    tcp = dict(zip(*(line.split() for line in lines if line.startswith("Tcp:")), strict=True))
    return counts | {name: int(tcp[name]) for name in ("ActiveOpens", "OutSegs", "RetransSegs")}


def load() -> None:
    node = Path(f"/proc/{find_nodes()[0]['pid']}")
    last = counters(node)
    print("time", *last, sep=",")
    with suppress(OSError):
        while True:
            time.sleep(1 - time.time() % 1)
            now = counters(node)
            print(round(time.time()), *(now[key] - last[key] for key in now), sep=",", flush=True)
            last = now


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("what", choices=["start", "job", "nodes", "load"])
    parser.add_argument("--watch", type=float, default=0, help="seconds to go on after the start")
    options, others = parser.parse_known_args()
    if options.what == "job":
        print(json.dumps(job(others)))
    elif others:
        parser.error(f"unknown arguments: {' '.join(others)}")
    elif options.what == "load":
        load()
    else:
        print(json.dumps(start(options.watch) if options.what == "start" else nodes()))


if __name__ == "__main__":
    main()
