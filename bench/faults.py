"""What faults cost a gradient: the table in docs/performance.md. It needs only Python itself.

    python3 bench/faults.py machine NAME --pid CMD --start CMD --plan WORD...    on each machine
    python3 bench/faults.py client --machines 33 --plan WORD...                  on one more
    python3 bench/faults.py here --machines 8 --threads 3 --job FILE --plan WORD...    or all here

The client runs one job for each word of the plan. `machine` makes those of a job's faults that fall
to the node NAME, which is already running. Give all the same plan, and start the machines first.
A word is `none`, `unsaved`, or faults joined by `+`:

    kill@f0.6           a node is killed 60% into the forward pass, and started again 12 s later
    pause:leader@r0.3   the leader's node, or the `driver`'s, is paused 30% into the reverse pass
    slow@f0=300         busy loops leave a node a quarter of its machine for 300 s, or the whole job
    kill/10=5           another node is dead for 5 s in every 10
    cut@r0.5            a fault that is given as `--harm cut COMMAND UNDO`

Set ADHEX_CLUSTER, and ADHEX if the program is not on PATH.
"""

import argparse
import itertools
import json
import multiprocessing
import os
import re
import shlex
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractContextManager, ExitStack, contextmanager, suppress
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Any

from scale import ADHEX, adhex

CALM = ("none", "unsaved")
FAULT = re.compile(r"(\w+)(?::(leader|driver))?(?:@([fr])([\d.]+)|/([\d.]+))(?:=([\d.]+))?")
# The victim is chosen this share of a pass before its fault, which may change the choice.
NOTICE = 0.06


@dataclass
class Fault:
    kind: str
    role: str | None
    passes: float
    """How far the job has come, from 0 to 2."""
    period: float | None
    lasts: float


def faults_of(word: str) -> Iterator[Fault]:
    for text in [] if word in CALM else word.split("+"):
        if not (match := FAULT.fullmatch(text)):
            sys.exit(f"'{text}' is no fault: see --help")
        kind, role, phase, share, period, lasts = match.groups()
        passes = (phase == "r") + float(share or 0)
        yield Fault(kind, role, passes, float(period) if period else None, float(lasts or 12))


def shell(command: str) -> str:
    return subprocess.run(command, shell=True, check=True, stdout=subprocess.PIPE, text=True).stdout


def running(job: object) -> Any:
    """The job's status while it runs, or else None."""
    status = adhex("status", job) or {}
    return status if status.get("state") in ("queued", "running") else None


def passes_done(status: Any) -> float:
    share = float(status.get("step", 0) / status["steps"])
    return 2 - share if status.get("phase") == "reverse" else share


def wait_until(job: object, passes: float) -> Any:
    """It asks seldom, since each look takes a keeper's time."""
    while (status := running(job)) and (done := passes_done(status)) < passes:
        pass_seconds = status["seconds"] / done if done > 0.05 else 10
        time.sleep(max(0.2, 0.7 * (passes - done) * min(pass_seconds, 30)))
    return status


def victim(status: Any, role: str | None, turn: int) -> Any:
    """With no role, a node with blocks that neither drives nor leads, and another at each turn."""
    if role:
        return status["leader"] if role == "leader" else status["nodes"][0]
    others = sorted(node for node in status["nodes"][1:] if node != status["leader"])
    return others[(3 * int(status["id"]) + 7 * turn) % len(others)]


class Machine:
    """One node, and the faults that it can be given."""

    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.harms: dict[str, Callable[[], AbstractContextManager[None]]] = {
            "kill": self.killed,
            "pause": self.paused,
            "slow": self.slowed,
            **{kind: partial(self.harmed, do, undo) for kind, do, undo in options.harm},
        }

    def send(self, number: int) -> None:
        for pid in shell(self.options.pid).split():
            with suppress(ProcessLookupError):
                os.kill(int(pid), number)

    @contextmanager
    def killed(self) -> Iterator[None]:
        self.send(signal.SIGKILL)
        yield
        shell(self.options.start)

    @contextmanager
    def paused(self) -> Iterator[None]:
        self.send(signal.SIGSTOP)
        yield
        self.send(signal.SIGCONT)

    @contextmanager
    def harmed(self, command: str, undo: str) -> Iterator[None]:
        shell(command)
        yield
        shell(undo)

    @contextmanager
    def slowed(self) -> Iterator[None]:
        """Three busy loops for each core, as nice as the node's compute threads."""
        spin = ["nice", "-5", sys.executable, "-c", "while True: pass"]
        loops = [subprocess.Popen(spin) for _ in range(3 * len(os.sched_getaffinity(0)))]
        yield
        for loop in loops:
            loop.kill()
            loop.wait()

    def harm(self, fault: Fault, job: object) -> None:
        end = time.monotonic() + fault.lasts
        print(json.dumps({"job": job, "time": time.time(), **vars(fault)}), file=sys.stderr)
        with self.harms[fault.kind]():
            while end - time.monotonic() > 15 and running(job):
                time.sleep(3)
            time.sleep(left if 0 < (left := end - time.monotonic()) <= 15 else 0)

    def once(self, fault: Fault, start: Any, turn: int) -> None:
        status = wait_until(start["id"], fault.passes - NOTICE)
        if not status or victim(status, fault.role, turn) != self.options.name:
            return
        if wait_until(start["id"], fault.passes):
            self.harm(fault, start["id"])

    def periodically(self, fault: Fault, period: float, start: Any) -> None:
        began = time.monotonic() - start["seconds"]
        for turn in itertools.count():
            due = began + (turn + 0.5) * period
            mine = victim(start, None, turn) == self.options.name
            time.sleep(max(0, due - time.monotonic()))
            if not running(start["id"]):
                return
            if mine:
                self.harm(fault, start["id"])


def wait_for_start(job: int) -> Any:
    while not (status := adhex("status", job) or {}).get("nodes") or not status.get("step"):
        if status.get("state") in ("done", "refused", "cancelled"):
            return None
        before = running(job - 1) if job > 1 else None
        time.sleep(1 if before is None or passes_done(before) > 1.8 else 4)
    return status


def run_machine(options: argparse.Namespace) -> None:
    machine = Machine(options)
    for job, word in enumerate(options.plan, options.first_job):
        if word in CALM or not (start := wait_for_start(job)):
            continue
        for turn, fault in enumerate(faults_of(word)):
            if fault.period:
                machine.periodically(fault, fault.period, start)
            else:
                machine.once(fault, start, turn)


def wait_until_up(machines: int) -> None:
    while sum(n["state"] == "up" for n in (adhex("status") or {}).get("nodes", [])) < machines:
        time.sleep(0.5)


def standstills(job: int, is_over: Callable[[], bool]) -> list[dict[str, float]]:
    """The times for which a client saw the job get no further, by its own clock."""
    found = []
    furthest, since = 0.0, time.time()
    while not is_over():
        if (status := running(job)) and (done := passes_done(status)) > furthest:
            if furthest > 0 and time.time() - since > 1.8:
                found.append({"time": since, "passes": furthest, "seconds": time.time() - since})
            furthest, since = done, time.time()
        time.sleep(0.1)
    return found


def run_job(options: argparse.Namespace, word: str) -> Any:
    if options.job:
        with tempfile.TemporaryDirectory() as folder:
            return adhex("result", adhex("submit", options.job)["id"], "--out", f"{folder}/result")
    job = ["--shape", *options.shape, "--blocks", *options.blocks, "--steps", options.steps]
    return adhex("bench", "larchmont", *job, *["--save-every", 0] * (word == "unsaved"))


def run_client(options: argparse.Namespace) -> None:
    answers = set()
    for number, word in enumerate(options.plan, options.first_job):
        wait_until_up(options.machines)
        start = time.time()
        with ThreadPoolExecutor() as pool:
            run = pool.submit(run_job, options, word)
            seen = {"standstills": standstills(number, run.done), "wall": time.time() - start}
        result = run.result()
        print(json.dumps({"fault": word, "began": start, **seen, **result}), flush=True)
        answers.add(json.dumps([result["digest"], result["receipt"]]))
        adhex("remove", result["id"])
    if len(answers) > 1:
        sys.exit(f"the digests or receipts differ: {answers}")


def run_here(options: argparse.Namespace) -> None:
    """Each node's process stands for a machine."""
    ports = [options.port + 3 * number for number in range(options.machines)]
    hosts = ",".join(f"localhost:{port}" for port in ports)
    with tempfile.TemporaryDirectory(dir=".") as folder, ExitStack() as nodes:
        adhex("cluster", "init", "--dir", folder, "--hosts", hosts)
        cluster = Path(folder, "cluster.toml")
        cluster.write_text(cluster.read_text().replace("rehearsal = false", "rehearsal = true"))
        os.environ["ADHEX_CLUSTER"] = str(cluster)
        for name in (f"localhost-{port}" for port in ports):
            data = shlex.quote(f"{folder}/{name}")
            node = f"{shlex.join(ADHEX)} node --name {name} --data {data} --memory {options.memory}"
            start = f"{node} --threads {options.threads} >>{name}.log 2>&1 & echo $! >{data}.pid"
            pid = f"cat {data}.pid /proc/$(cat {data}.pid)/task/*/children || true"
            own = argparse.Namespace(**vars(options), name=name, pid=pid, start=start, harm=[])
            shell(start)
            nodes.callback(Machine(own).send, signal.SIGKILL)
            harms = multiprocessing.Process(target=run_machine, args=[own])
            harms.start()
            nodes.callback(harms.kill)
        run_client(options)


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    commands = parser.add_subparsers(required=True)
    machine = commands.add_parser("machine")
    machine.add_argument("name")
    machine.add_argument(
        "--pid", required=True, help="a command that prints the node's process ids"
    )
    machine.add_argument("--start", required=True, help="one that starts it in the background")
    machine.add_argument("--harm", nargs=3, action="append", default=[])
    machine.set_defaults(run=run_machine)
    client = commands.add_parser("client")
    client.set_defaults(run=run_client)
    here = commands.add_parser("here")
    here.add_argument("--threads", type=int, default=1)
    here.add_argument("--memory", default="4GiB", help="for each node")
    here.add_argument("--port", type=int, default=7500, help="the first of three for each node")
    here.set_defaults(run=run_here)
    for command in (client, here):
        command.add_argument("--machines", type=int, required=True)
        command.add_argument("--shape", type=int, nargs=3, default=[1024, 512, 256])
        command.add_argument("--blocks", type=int, nargs=3, default=[8, 4, 4])
        command.add_argument("--steps", type=int, default=4000)
        command.add_argument("--job", help="a job file, in place of the Larchmont job")
    for command in (machine, client, here):
        command.add_argument("--plan", nargs="+", required=True)
        command.add_argument("--first-job", type=int, default=1, help="the cluster's next id")
    options = parser.parse_args()
    options.run(options)


if __name__ == "__main__":
    main()
