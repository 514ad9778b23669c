"""Several users work on a cluster at once, and every call is recorded for check.py.

Without `--callers` it uses only the standard library, so it runs on a bare machine. Faults must
stop within `--seconds`. The load then waits for every job, and downloads every result once more.
"""

import argparse
import itertools
import json
import os
import random
import shlex
import shutil
import tempfile
import threading
import time
from collections.abc import Callable, Iterable
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Any

from catalogue import (
    CALLER,
    CALLERS,
    FLAWS,
    OVERFLOW,
    PASSING,
    SIZES,
    VERIFIED,
    draw_recipe,
    is_fit,
    size_of,
    write_job,
)
from history import is_submitted, unended
from recorder import OPERATOR, PYTHON, Call, Client, Deadline, Recorder, describe_result

OPEN_JOBS_PER_USER = 6
# docs/python.md: a job is cancelled once nobody has waited for it for so long.
GRACE_SECONDS = 20


@dataclass(frozen=True)
class Load:
    recorder: Recorder
    operator: Client
    users: list[Client]
    sizes: list[str]
    scratch: Path
    ends: float
    callers: int
    is_prolonged: Callable[[], bool]

    def goes_on(self) -> bool:
        return time.monotonic() < self.ends or self.is_prolonged()

    def call(self, client: Client, verb: str, *arguments: object, **notes: object) -> Call:
        return self.recorder.add(client.call(verb, *arguments) | notes)

    def download(
        self,
        client: Client,
        job: str,
        *options: str,
        kill_after: float | None = None,
        **notes: object,
    ) -> Call:
        with tempfile.TemporaryDirectory(dir=self.scratch) as parent:
            out = Path(parent) / "result"
            call = client.call("result", job, "--out", out, *options, kill_after=kill_after)
            return self.recorder.add(call | notes | {"folder": describe_result(out)})


class Errand:
    """One user's dealings over one job, which `label` names in the cluster's listings."""

    def __init__(self, load: Load, client: Client, label: str) -> None:
        self.load, self.client, self.label = load, client, label
        self.chance = random.Random(label)
        self.recipe = draw_recipe(self.chance, load.sizes)
        self.queue = self.chance.choice([client.user] * 3 + [f"{client.user}/sweep", "shared"])
        self.key = ["--key", label] if self.happens(0.7) else []
        self.file = load.scratch / label / "job.toml"

    def happens(self, probability: float) -> bool:
        return self.chance.random() < probability

    def run(self) -> None:
        save_every = self.chance.choice([None, 100, 100, 250])
        write_job(self.file.parent, self.recipe, self.label, save_every)
        if size_of(self.recipe).sleeps and self.happens(0.3):
            self.limit_memory()
        if "waves" in self.recipe:  # the edits are those of a cardiac job
            self.key = []
        if self.happens(0.05) and "waves" not in self.recipe:
            self.submit_edited(*self.chance.choice(list(FLAWS.values())))
        elif job := self.submit():
            self.meddle(job)
            self.await_result(job)
            if self.key and self.happens(0.3):
                self.submit_once()
            if self.key and self.happens(0.1):
                self.submit_edited("sigma_t = 0.1", "sigma_t = 0.11")
        shutil.rmtree(self.file.parent)

    def limit_memory(self) -> None:
        """To little, which changes the checkpoints' schedule and the cache of ghosts."""
        for needs in self.client.call("check", self.file)["lines"]:
            if least := needs.get("least_memory"):
                limit = least + self.chance.uniform(0.05, 0.5) * (needs["ample_memory"] - least)
                self.file.write_text(f"{self.file.read_text()}memory_per_node = {int(limit)}\n")

    def submit_once(self, kill_after: float | None = None) -> Call:
        arguments = [self.file, "--queue", self.queue, *self.key]
        call = self.client.call("submit", *arguments, kill_after=kill_after)
        notes = {"label": self.label, "recipe": self.recipe, "queue": self.queue}
        return self.load.recorder.add(call | notes)

    def submit(self) -> str | None:
        if self.key and self.happens(0.4):
            self.submit_once(kill_after=self.chance.uniform(0.01, 0.2))
        call = self.submit_once()
        while call["code"] == 1 and self.key and not self.client.deadline.has_passed():
            time.sleep(1)
            call = self.submit_once()
        return call["lines"][0]["id"] if call["code"] == 0 else None

    def submit_edited(self, old: str, new: str) -> None:
        sound = self.file.read_text().partition("memory_per_node")[0]
        self.file.write_text(sound.replace(old, new))
        self.load.call(self.client, "submit", self.file, "--queue", self.queue, *self.key, bad=True)

    def meddle(self, job: str) -> None:
        if self.queue != "shared" and self.happens(0.15):
            self.trespass(job)
        if self.happens(0.1):
            time.sleep(self.chance.expovariate(2))
            self.load.call(self.client, "cancel", job)

    def trespass(self, job: str) -> None:
        other = self.chance.choice([user for user in self.load.users if user != self.client])
        verb, *arguments = self.chance.choice(
            [[verb, job] for verb in ("status", "cancel", "stop", "remove")]
            + [["result", job, "--out", str(self.file.parent / "taken")]]
            + [["results", "--queue", self.queue]]
            + [["submit", str(self.file), "--queue", self.queue]]
        )
        self.load.call(other, verb, *arguments, trespass=True)

    def await_result(self, job: str) -> None:
        if self.happens(0.2):
            self.load.download(self.client, job, kill_after=self.chance.uniform(0.02, 0.3))
        with ThreadPoolExecutor(1) as pool:
            download = pool.submit(self.load.download, self.client, job)
            while not download.done():
                self.load.call(self.client, "status", job)
                time.sleep(self.chance.uniform(0.2, 1.5))
        download.result()
        if self.happens(0.3):
            self.load.call(
                self.client, "results", *self.chance.choice([[], ["--queue", self.queue]])
            )


def work(load: Load, client: Client, seed: int) -> None:
    """Starts one user's errands, singly and in bursts."""
    chance = random.Random(f"{seed}-{client.user}")
    errands: list[Future[None]] = []
    with ThreadPoolExecutor(OPEN_JOBS_PER_USER) as pool:
        while load.goes_on():
            room = OPEN_JOBS_PER_USER - sum(not errand.done() for errand in errands)
            for _ in range(min(room, chance.choice([1, 1, 1, 1, OPEN_JOBS_PER_USER]))):
                label = f"{client.user}-{seed}-{len(errands)}"
                errands.append(pool.submit(Errand(load, client, label).run))
            time.sleep(chance.uniform(0.2, 3))
    for errand in errands:
        errand.result()


def use_and_remove(load: Load, client: Client, label: str) -> None:
    """Stops a job, runs it again and removes it, while others name inputs of the same content."""
    chance = random.Random(label)
    if (recipe := draw_recipe(chance, load.sizes)) == OVERFLOW:
        return
    notes: dict[str, Any] = {"passing": label, "recipe": recipe}
    queue = ["--queue", f"/{label}"]
    file = write_job(load.scratch / label, recipe, label, chance.choice([None, 100]))
    made = load.call(client, "submit", file, *queue, **notes)
    shutil.rmtree(file.parent)
    if made["code"] != 0:
        return
    job = made["lines"][0]["id"]
    if stops := is_fit(recipe):
        time.sleep(chance.expovariate(0.4))
        load.download(client, job, "--preview", unfinished=True, **notes)
        load.call(client, "stop", job, **notes)
    if load.download(client, job, unfinished=stops, **notes)["code"] != 0:
        return
    again = load.call(client, "rerun", job, *queue, **notes)
    load.call(client, "remove", job, **notes)
    for line in again["lines"] if again["code"] == 0 else []:
        load.download(client, line["id"], **notes)
        load.call(client, "remove", line["id"], **notes)
    load.call(client, "status", job, **notes)


def pass_through(load: Load, seed: int, number: int) -> None:
    """Jobs that leave no trace: `verify`, and those that are removed."""
    for turn in itertools.count():
        if not load.goes_on():
            return
        label, client = f"{PASSING}-{seed}-{number}-{turn}", load.users[turn % len(load.users)]
        if turn % 4:
            use_and_remove(load, client, label)
            continue
        recipes = [VERIFIED[size] for size in load.sizes if size in VERIFIED]
        file = write_job(load.scratch / label, random.Random(label).choice(recipes), label)
        load.call(client, "verify", file, passing=label)
        shutil.rmtree(file.parent)


def call_from_python(load: Load, seed: int, number: int) -> None:
    """Gradients that pause for a cotangent, and callers that are killed."""
    chance = random.Random(f"{seed}-{CALLER}-{number}")
    python = replace(load.operator, program=PYTHON)
    recipes = [CALLERS[size] for size in load.sizes if size in CALLERS]
    for turn in itertools.count():
        if (left := load.ends - time.monotonic()) < 0:
            return
        label, recipe = f"{CALLER}-{number}-{turn}", chance.choice(recipes)
        # Early enough for the grace to end with the load.
        killed = left > GRACE_SECONDS and (turn == 0 or chance.random() < 0.15)
        kill_after = chance.uniform(1, 3) if killed else None
        if killed and (turn == 0 or chance.random() < 0.3):
            recipe, arguments = "tiny-forward-0", ["attend"]
        else:
            arguments = ["differentiate", f"--pause={chance.choice([0, 0, 0.5, 3])}"]
        job = write_job(load.scratch / label, recipe, label)
        call = python.call(*arguments, job, kill_after=kill_after)
        load.recorder.add(call | {"label": label, "python_recipe": recipe})
        shutil.rmtree(job.parent)


def follow(load: Load, lines: Iterable[str]) -> None:
    """Records the merged list as it is streamed."""
    for line in lines:
        now = time.monotonic()
        call = {"user": OPERATOR, "verb": "follow", "arguments": [], "code": 0}
        load.recorder.add(call | {"began": 0, "ended": now, "lines": [json.loads(line)]})


def take_stock(load: Load) -> None:
    """With the faults over, lists every job and fetches every result."""
    while not load.operator.deadline.has_passed():
        if not unended(load.operator.call("status")):
            break
        time.sleep(0.5)
    load.call(load.operator, "status", final=True)
    listing = load.call(load.operator, "results", final=True)
    jobs = [line["id"] for line in listing["lines"] if is_submitted(line)]
    with ThreadPoolExecutor(4) as pool:
        list(pool.map(lambda job: load.download(load.operator, job, final=True), jobs))


def wait_while_jobs_advance(operator: Client, patience: float, over: threading.Event) -> None:
    """A busy machine is slow, so the end is put off while every running job gets further.

    The patience grows at most by the machine's load for each core, so an idle one gets no more.
    """
    ends, slowdown = operator.deadline.at - patience, 1.0
    furthest: dict[str, tuple[float, ...]] = {}
    advanced: dict[str, float] = {}
    while not over.wait(5):
        running = [job for job in unended(operator.call("status")) if job["state"] == "running"]
        for job in running:
            now = (job.get("saved_evaluation") or 0, job.get("fraction_done") or 0)
            if now > furthest.get(job["id"], ()):
                furthest[job["id"]], advanced[job["id"]] = now, time.monotonic()
        if running:
            stillest = min(advanced[job["id"]] for job in running)
            slowdown = max(slowdown, os.getloadavg()[0] / (os.cpu_count() or 1))
            latest = min(stillest + patience, ends + slowdown * patience)
            operator.deadline.at = max(operator.deadline.at, latest)


def run(load: Load, seed: int) -> None:
    for client in [load.operator, *load.users]:
        if (greeting := load.call(client, "status"))["code"] != 0:
            raise SystemExit(f"{client.cluster} does not reach its cluster: {greeting['stderr']}")
    follower = load.operator.start("results", "--follow")
    with ThreadPoolExecutor(2 * len(load.users) + load.callers + 1) as pool:
        following = pool.submit(follow, load, follower.stdout or [])
        try:
            tasks = [pool.submit(work, load, user, seed) for user in load.users]
            tasks += [pool.submit(call_from_python, load, seed, n) for n in range(load.callers)]
            tasks += [pool.submit(pass_through, load, seed, n) for n in range(len(load.users) // 2)]
            for task in tasks:
                task.result()
            take_stock(load)
        finally:
            follower.kill()
            follower.wait()
        following.result()


def main(
    command_line: list[str] | None = None, is_prolonged: Callable[[], bool] = lambda: False
) -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--program", type=shlex.split, required=True, help="the adhex command")
    parser.add_argument("--cluster", type=Path, required=True, help="of a cluster without jobs")
    parser.add_argument(
        "--users", type=Path, nargs="+", required=True, help="two or more NAME.toml"
    )
    parser.add_argument("--seconds", type=float, required=True, help="how long to start new jobs")
    parser.add_argument("--patience", type=float, default=300, help="how long to wait for progress")
    parser.add_argument("--sizes", nargs="+", choices=SIZES, default=list(SIZES))
    parser.add_argument("--callers", type=int, default=0, help="programs that import adhex")
    parser.add_argument("--seed", type=int, required=True)
    parser.add_argument("--record", type=Path, required=True)
    options = parser.parse_args(command_line)
    ends = time.monotonic() + options.seconds
    deadline = Deadline(ends + options.patience)
    operator = Client(options.program, OPERATOR, options.cluster, deadline, options.patience)
    users = [Client(options.program, file.stem, file, deadline) for file in options.users]
    over = threading.Event()
    with tempfile.TemporaryDirectory() as scratch, ThreadPoolExecutor(1) as pool:
        options.record.write_text("")
        recorder = Recorder(options.record)
        load = Load(
            recorder,
            operator,
            users,
            options.sizes,
            Path(scratch),
            ends,
            options.callers,
            is_prolonged,
        )
        waiting = pool.submit(wait_while_jobs_advance, operator, options.patience, over)
        try:
            run(load, options.seed)
        finally:
            over.set()
        waiting.result()


if __name__ == "__main__":
    main()
