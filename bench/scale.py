"""The cluster figures of docs/performance.md, on any running cluster. It needs only Python itself.

    python3 bench/scale.py larchmont    three gradients; one for `kill`; verify; a fit for `kill`
    python3 bench/scale.py weak 4 10    one block for each of 4^3 and 10^3 one-core machines
    python3 bench/scale.py kill PID --job ID [--iteration N]    on the machine of the node PID

`kill` ends that node 3,000 steps into the job's reverse pass, or after a fit's Nth iteration.
Set ADHEX_CLUSTER, and ADHEX if the program is not on PATH.
"""

import argparse
import json
import os
import shlex
import signal
import subprocess
import sys
import time
from typing import Any

ADHEX = shlex.split(os.environ.get("ADHEX", "adhex"))


def adhex(*arguments: object) -> Any:
    """What the command prints as JSON, or None if it prints nothing."""
    command = [*ADHEX, *map(str, arguments), "--json"]
    return json.loads(subprocess.run(command, stdout=subprocess.PIPE).stdout or "null")


def bench(*arguments: object) -> None:
    result = adhex("bench", "larchmont", *arguments)
    print(json.dumps({"arguments": arguments, "result": result}), flush=True)


def larchmont(_: argparse.Namespace) -> None:
    for _run in range(4):
        bench()
    bench("--kind", "verify")
    bench("--kind", "fit", "--exact", "--iterations", 3)


def weak(options: argparse.Namespace) -> None:
    for _run in range(options.runs):
        for side in options.sides:
            shape = [side * cells for cells in options.block]
            bench("--shape", *shape, "--blocks", side, side, side, "--steps", options.steps)


def is_due(status: Any, options: argparse.Namespace) -> bool:
    if options.iteration is not None:
        return bool(len(status.get("history", [])) > options.iteration)
    return bool(status.get("phase") == "reverse" and status["step"] <= options.step)


def kill(options: argparse.Namespace) -> None:
    while not is_due(status := adhex("status", options.job) or {}, options):
        if status.get("state") in ("done", "refused", "cancelled"):
            sys.exit("the job ended first")
        time.sleep(0.5)
    os.kill(options.pid, signal.SIGKILL)
    print(json.dumps({"killed_at": status}))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)
    commands.add_parser("larchmont").set_defaults(run=larchmont)
    command = commands.add_parser("weak")
    command.add_argument("sides", type=int, nargs="+")
    command.add_argument("--block", type=int, nargs=3, default=[128, 128, 64])
    command.add_argument("--steps", type=int, default=500)
    command.add_argument("--runs", type=int, default=1)
    command.set_defaults(run=weak)
    command = commands.add_parser("kill")
    command.add_argument("pid", type=int)
    command.add_argument("--job", required=True)
    command.add_argument("--step", type=int, default=1000)
    command.add_argument("--iteration", type=int)
    command.set_defaults(run=kill)
    options = parser.parse_args()
    options.run(options)


if __name__ == "__main__":
    main()
