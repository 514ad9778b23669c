"""What a fault costs a gradient: the table of docs/fault-costs.md. It needs only Python itself.

    python3 bench/faults.py machine NAME --data DIR --plan none kill-forward    on each machine
    python3 bench/faults.py client --machines 33 --plan none kill-forward       on one more

The client runs one job for each word of the plan. `machine` runs the node NAME, and makes a job's
fault if that falls to it. So give all the same plan, and a cluster whose next job is --first-job.
The word `command` runs --harm in reverse and --heal 20 s later, to cut a link or hang a disk.
Set ADHEX_CLUSTER, and ADHEX if the program is not on PATH.
"""

import argparse
import itertools
import json
import signal
import subprocess
import sys
import time
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, contextmanager
from typing import Any

from scale import ADHEX, adhex

STALL = 4.5
HARMED_FOR = 20


class Machine:
    """One node's process, and the faults that it can be given."""

    def __init__(self, name: str, data: str, threads: int, harm: str, heal: str) -> None:
        self.harm, self.heal = harm, heal
        self.name = name
        self.command = [*ADHEX, "node", "--name", name, "--data", data, "--threads", str(threads)]
        self.threads = threads
        self.node = subprocess.Popen(self.command)

    @contextmanager
    def killed(self) -> Iterator[None]:
        self.node.kill()
        self.node.wait()
        yield
        self.node = subprocess.Popen(self.command)

    @contextmanager
    def paused(self) -> Iterator[None]:
        self.node.send_signal(signal.SIGSTOP)
        yield
        self.node.send_signal(signal.SIGCONT)

    @contextmanager
    def harmed(self) -> Iterator[None]:
        subprocess.run(self.harm, shell=True, check=True)
        yield
        subprocess.run(self.heal, shell=True, check=True)

    @contextmanager
    def slowed(self, count: int = 3) -> Iterator[None]:
        """Three busy loops for each core leave the node a quarter of the machine."""
        spin = [sys.executable, "-c", "while True: pass"]
        loops = [subprocess.Popen(spin) for _ in range(count * self.threads)]
        yield
        for loop in loops:
            loop.kill()
            loop.wait()


Harm = Callable[[Machine], AbstractContextManager[None]]
Fault = Callable[[Machine, Any], None]


def running(job: object) -> Any:
    """The job's status while it runs, or else None."""
    status = adhex("status", job) or {}
    return status if status.get("state") in ("queued", "running") else None


def bystander(status: Any, turn: int = 0) -> Any:
    """A node with blocks that neither drives nor leads, and another at each turn."""
    others = [node for node in status["nodes"][1:] if node != status["leader"]]
    return others[(int(status["id"]) + 7 * turn) % len(others)]


def leader(status: Any) -> Any:
    return status["leader"]


def driver(status: Any) -> Any:
    return status["nodes"][0]


def has_reached(status: Any, phase: str, share: float) -> bool:
    done = status["step"] if phase == "forward" else status["steps"] - status["step"]
    return bool(status["phase"] == phase and done >= share * status["steps"])


def log(status: Any) -> None:
    keys = ("id", "seconds", "phase", "step", "saved_phase", "saved_step")
    print(json.dumps({"fault_at": {key: status[key] for key in keys}}), flush=True)


def wait_for_end(start: Any) -> None:
    while running(start["id"]):
        time.sleep(2)


def once(
    harm: Harm,
    phase: str,
    share: float,
    victim: Callable[[Any], Any] = bystander,
    wait: Callable[[Any], None] = wait_for_end,
) -> Fault:
    """Harms one node from that share of a pass until `wait` returns."""

    def fault(machine: Machine, start: Any) -> None:
        if victim(start) != machine.name:
            return
        while (status := running(start["id"])) and not has_reached(status, phase, share):
            time.sleep(0.3)
        if status:
            log(status)
            with harm(machine):
                wait(start)

    return fault


def crowd(machine: Machine, start: Any) -> None:
    with machine.slowed(1):
        wait_for_end(start)


def periodic(harm: Harm, period: float, outage: float) -> Fault:
    """Harms another node in each period, from a time that differs from job to job."""

    def fault(machine: Machine, start: Any) -> None:
        first = time.monotonic() - start["seconds"] + 5 + 7 * int(start["id"]) % period
        for turn in itertools.count():
            time.sleep(max(0, first + turn * period - time.monotonic()))
            if not (status := running(start["id"])):
                return
            if bystander(start, turn) == machine.name:
                log(status)
                with harm(machine):
                    time.sleep(outage)

    return fault


FAULTS: dict[str, Fault | None] = {
    "none": None,
    "unsaved": None,
    "kill-forward": once(Machine.killed, "forward", 0.6),
    "kill-reverse": once(Machine.killed, "reverse", 0.5),
    "kill-late": once(Machine.killed, "reverse", 0.75),
    "kill-leader": once(Machine.killed, "reverse", 0.5, leader),
    "kill-driver": once(Machine.killed, "forward", 0.6, driver),
    "pause": once(Machine.paused, "reverse", 0.3),
    "pause-forward": once(Machine.paused, "forward", 0.6),
    "pause-leader": once(Machine.paused, "reverse", 0.3, leader),
    "pause-driver": once(Machine.paused, "reverse", 0.3, driver),
    "command": once(Machine.harmed, "reverse", 0.3, wait=lambda _: time.sleep(HARMED_FOR)),
    "stall": once(Machine.paused, "reverse", 0.5, wait=lambda _: time.sleep(STALL)),
    "busy": crowd,
    "slow": once(Machine.slowed, "forward", 0),
    "pauses": periodic(Machine.paused, 20, 10),
    "losses": periodic(Machine.killed, 10, 5),
    "quick-losses": periodic(Machine.killed, 6, 5),
}


def wait_for_start(job: int) -> Any:
    """It asks seldom, since each look takes a keeper's time."""
    while True:
        status = adhex("status", job) or {}
        if status.get("nodes"):
            return status
        before = running(job - 1)
        done = before["fraction_done"] if before else 0
        time.sleep(1 if before is None or done > 0.7 else 4)


def run_machine(options: argparse.Namespace) -> None:
    machine = Machine(options.name, options.data, options.threads, options.harm, options.heal)
    for job, word in enumerate(options.plan, options.first_job):
        if fault := FAULTS[word]:
            fault(machine, wait_for_start(job))
    machine.node.wait()


def wait_until_up(machines: int) -> None:
    while sum(n["state"] == "up" for n in (adhex("status") or {}).get("nodes", [])) < machines:
        time.sleep(0.5)


def run_client(options: argparse.Namespace) -> None:
    job = ["--shape", *options.shape, "--blocks", *options.blocks, "--steps", options.steps]
    digests = set()
    for word in options.plan:
        wait_until_up(options.machines)
        start = time.monotonic()
        result = adhex("bench", "larchmont", *job, *["--save-every", 0] * (word == "unsaved"))
        print(json.dumps({"fault": word, "wall": time.monotonic() - start, **result}), flush=True)
        digests.add(result["digest"])
    if len(digests) > 1:
        sys.exit(f"the digests differ: {digests}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)
    machine = commands.add_parser("machine")
    machine.add_argument("name")
    machine.add_argument("--data", required=True)
    machine.add_argument("--first-job", type=int, default=1)
    machine.add_argument("--threads", type=int, default=4)
    machine.add_argument("--harm", default="false", help="a shell command")
    machine.add_argument("--heal", default="false", help="one that undoes it")
    machine.set_defaults(run=run_machine)
    client = commands.add_parser("client")
    client.add_argument("--machines", type=int, required=True)
    client.add_argument("--shape", type=int, nargs=3, default=[1024, 512, 256])
    client.add_argument("--blocks", type=int, nargs=3, default=[8, 4, 4])
    client.add_argument("--steps", type=int, default=4000)
    client.set_defaults(run=run_client)
    for command in (machine, client):
        command.add_argument("--plan", nargs="+", choices=FAULTS, required=True)
    options = parser.parse_args()
    options.run(options)


if __name__ == "__main__":
    main()
