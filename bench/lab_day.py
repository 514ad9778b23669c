"""A lab's day of real jobs, on a running cluster. It needs only Python.

    python3 bench/lab_day.py cpu > NAME.cpu        on each machine, throughout
    python3 bench/lab_day.py day > day.json        on one more, with the operator's cluster file
    python3 bench/lab_day.py report day.json *.cpu
    python3 bench/lab_day.py idle                  a tiny job, from submit to its written result

The clocks must agree. Set ADHEX_CLUSTER, and ADHEX if the program is not on PATH.
"""

import argparse
import json
import random
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import chdir
from dataclasses import asdict, dataclass
from itertools import pairwise
from pathlib import Path
from typing import Any

from scale import ADHEX, adhex

USERS = [f"user{number}" for number in range(40)]
BUSY, LIGHT = USERS[:3], USERS[3:]
SMALL = ("tiny", "small")
JOB = """kind = "gradient"
grid = {{ shape = {0}, spacing = 0.25 }}
time = {{ dt = 0.02, steps = {1} }}
tissue = {{ sigma_l = {2}, sigma_t = 0.03 }}
[[beat]]
cotangent = 1.0
stimulus = [{{ center = [1.0, 1.0, 1.0], radius = 1.5, duration = 2.0, amplitude = 0.5 }}]
"""
LITTLE_MEMORY = '[resources]\nmemory_per_node = "100MiB"\n'
JOBS = {
    "tiny": JOB.format([32, 32, 32], 500, 0.17),
    "small": JOB.format([64, 64, 32], 500, 0.17),
    "medium": JOB.format([128, 128, 64], 2400, 0.17),
    "large": JOB.format([256, 256, 128], 1000, 0.17),
    "negative": JOB.format([32, 32, 32], 500, -1),
    "unfit": JOB.format("[256, 256, 128], blocks = [8, 8, 2]", 500, 0.17) + LITTLE_MEMORY,
}


@dataclass
class Arrival:
    """One submission. Its delays are seconds from the start of `adhex submit`."""

    at: float
    user: str
    size: str
    cancel_after: float | None
    id: str | None = None
    started: float | None = None
    stepping: float | None = None


def arrivals(seconds: int, seed: int) -> list[Arrival]:
    """Light users come all day. Each busy one sends a large job and, later, a sweep of 25."""
    draw = random.Random(seed)
    mix = {"tiny": 60, "small": 30, "medium": 5, "negative": 3, "unfit": 2}
    sizes = draw.choices(list(mix), list(mix.values()), k=2 * seconds)
    day = [(draw.uniform(0, seconds), draw.choice(LIGHT), size) for size in sizes]
    for turn, user in enumerate(BUSY):
        day.append((seconds * turn / 6, user, "large"))
        day += [(seconds * (turn + 0.5) / 6, user, "medium")] * 25
    return [
        Arrival(*entry, draw.uniform(0, 10) if draw.random() < 0.05 else None)
        for entry in sorted(day)
    ]


def as_user(user: str, *arguments: object) -> Any:
    return adhex(*arguments, "--cluster", f"{user}.toml")


def time_start(job: Arrival, sent: float) -> None:
    while job.stepping is None:
        status = as_user(job.user, "status", job.id)
        state = status.get("state", "queued")
        if state != "queued" and job.started is None:
            job.started = time.time() - sent
        if state != "queued" and (state != "running" or status["stage"] != "loading"):
            job.stepping = time.time() - sent
        time.sleep(0.05 + (time.time() - sent) / 10)


def send(job: Arrival, start: float) -> None:
    time.sleep(max(0, start + job.at - time.time()))
    sent = time.time()
    job.id = as_user(job.user, "submit", f"{job.size}.toml").get("id")
    if job.id and job.cancel_after is not None:
        time.sleep(job.cancel_after)
        as_user(job.user, "cancel", job.id)
    elif job.id and job.size in SMALL:
        time_start(job, sent)


def follow(user: str) -> subprocess.Popen[bytes]:
    with Path(f"{user}.released").open("w") as log:
        command = [*ADHEX, "results", "--follow", "--json", "--cluster", f"{user}.toml"]
        return subprocess.Popen(command, stdout=log)


def released(user: str) -> list[Any]:
    return [json.loads(line) for line in Path(f"{user}.released").read_text().splitlines()]


def sample() -> dict[str, Any]:
    status = adhex("status")
    nodes = [node for node in status["nodes"] if node["state"] == "up"]
    counts = {key: sum(queue[key] for queue in status["queues"]) for key in ("queued", "running")}
    given = sum(node["threads"] for node in nodes if node["jobs"])
    return {"time": time.time(), "up": sum(n["threads"] for n in nodes), "given": given, **counts}


def run_day(options: argparse.Namespace) -> None:
    day = arrivals(options.seconds, options.seed)
    for user in USERS:
        adhex("user", "add", user)
    followers = [follow(user) for user in USERS]
    samples = [sample()]
    with ThreadPoolExecutor(len(day)) as pool:
        sends = [pool.submit(send, job, samples[0]["time"]) for job in day]
        while not all(sent.done() for sent in sends):
            time.sleep(1)
            samples.append(sample())
    # The day asks for more than the cluster can do, so it ends by cancelling what is left.
    for job in reversed(day):
        if job.id and job.size not in SMALL:
            as_user(job.user, "cancel", job.id)
    while (last := sample())["queued"] + last["running"]:
        time.sleep(1)
    time.sleep(2)
    for follower in followers:
        follower.terminate()
    for sent in sends:
        sent.result()
    lists = {user: released(user) for user in USERS}
    print(json.dumps({"jobs": [asdict(job) for job in day], "samples": samples, "released": lists}))


def run_idle(_: argparse.Namespace) -> None:
    for run in range(10):
        start = time.monotonic()
        adhex("result", adhex("submit", "tiny.toml")["id"], "--out", f"result{run}")["digest"]
        print(f"{time.monotonic() - start:.3f}")


def log_cpu(_: argparse.Namespace) -> None:
    """Each line is a time, and the busy and total clock ticks so far. Stolen time is neither."""
    while True:
        ticks = [int(word) for word in Path("/proc/stat").read_text().split()[1:8]]
        print(time.time(), sum(ticks) - ticks[3] - ticks[4], sum(ticks), flush=True)
        time.sleep(1)


def cpu_share(logs: list[Path], seconds: set[int]) -> float:
    busy = total = 0.0
    for log in logs:
        rows = [[float(word) for word in line.split()] for line in log.read_text().splitlines()]
        for before, after in pairwise(rows):
            if int(before[0]) in seconds:
                busy += after[1] - before[1]
                total += after[2] - before[2]
    return busy / total


def report(options: argparse.Namespace) -> None:
    day = json.loads(options.day.read_text())
    accepted = {job["id"]: job for job in day["jobs"] if job["id"]}
    print(f"{len(day['jobs'])} jobs sent, {len(accepted)} accepted")
    for key in ("started", "stepping"):
        delays = sorted(job[key] for job in day["jobs"] if job[key] is not None)
        figures = [round(delays[int(share * (len(delays) - 1))], 2) for share in (0.5, 0.99, 1)]
        print(f"{len(delays)} small jobs {key} within (median, 99%, all):", figures)
    waits = [sample for sample in day["samples"] if sample["queued"]]
    given = sum(sample["given"] for sample in waits) / sum(sample["up"] for sample in waits)
    busy = cpu_share(options.cpu, {int(sample["time"]) for sample in waits})
    print(f"in {len(waits)} samples with work waiting: {given:.1%} given out, {busy:.1%} busy")
    outcomes: dict[tuple[str, str, float | None], int] = {}
    for user, results in day["released"].items():
        expected = sorted((key for key in accepted if accepted[key]["user"] == user), key=int)
        if [result["id"] for result in results] != expected:
            print(f"OUT OF ORDER: {user}")
        for result in results:
            outcome = (accepted[result["id"]]["size"], result["state"], result["loss"])
            outcomes[outcome] = outcomes.get(outcome, 0) + 1
    for outcome in sorted(outcomes, key=str):
        print(outcomes[outcome], *outcome)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)
    commands.add_parser("cpu").set_defaults(run=log_cpu)
    commands.add_parser("idle").set_defaults(run=run_idle)
    command = commands.add_parser("day")
    command.add_argument("--seconds", type=int, default=120)
    command.add_argument("--seed", type=int, default=1)
    command.set_defaults(run=run_day)
    command = commands.add_parser("report")
    command.add_argument("day", type=lambda text: Path(text).resolve())
    command.add_argument("cpu", type=lambda text: Path(text).resolve(), nargs="+")
    command.set_defaults(run=report)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder, chdir(folder):
        for size, text in JOBS.items():
            Path(f"{size}.toml").write_text(text)
        options.run(options)


if __name__ == "__main__":
    main()
