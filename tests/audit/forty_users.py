"""Forty users with uneven traffic share many nodes of this host, which are killed, paused and cut
off. Every job must end with its undisturbed digest, in its queue's order.

    PYTHONPATH=build/python:tests/bugs ADHEX=build/bin/adhex python tests/audit/forty_users.py

Four users keep the memory full with bursts of larger jobs. The others run one small job at a time,
the tenth of them a tenth as often as the first. It prints how long each size took, from `submit` to
its release. Each node has a network namespace, so it needs root.
"""

import argparse
import itertools
import json
import random
import signal
import sys
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor

import adhex
import numpy as np
from cases.harness.hosts import lab, sh

USERS, BUSY_USERS = 40, 4
SIZES = {  # The shape, the blocks and the steps.
    "small": ((24, 16, 8), (2, 1, 1), 200),
    "medium": ((96, 64, 48), (2, 2, 1), 300),
    "large": ((128, 96, 64), (4, 2, 1), 1200),
}
VARIANTS = 3
PATIENCE = 600


def job_of(size, variant):
    shape, blocks, steps = SIZES[size]
    stimulus = {"center": [0, 0, 0], "radius": 1.5, "duration": 2, "amplitude": 0.5}
    field = np.random.default_rng(variant).uniform(0.25, 0.3, shape)
    keys = {
        "kind": "gradient",
        "accept": ["all"],
        "grid": {"shape": shape, "spacing": 0.25, "blocks": blocks},
        "time": {"dt": 0.04, "steps": steps},
        "tissue": {"sigma_l": field, "sigma_t": 0.1},
        "beat": [{"observed": 5.0, "stimulus": [stimulus]}],
    }
    return adhex.Job(keys)


class Day:
    def __init__(self, c, options):
        self.c, self.options = c, options
        self.jobs = {key: job_of(*key) for key in itertools.product(SIZES, range(VARIANTS))}
        cluster = adhex.Cluster(c.file)
        self.digests = {key: cluster.run(job).digest for key, job in self.jobs.items()}
        self.end = time.monotonic() + options.seconds
        self.took, self.broken, self.faults = defaultdict(list), [], defaultdict(int)

    def run_burst(self, cluster, keys):
        """It waits for the last job first, which must not be released before the others."""
        began = time.monotonic()
        futures = [cluster.submit(self.jobs[key]) for key in keys]
        futures[-1].wait(PATIENCE)
        self.took[keys[-1][0] if len(keys) == 1 else "burst"].append(
            (time.monotonic() - began, futures[-1].id)
        )
        if not all(future.done() for future in futures):
            self.broken.append(f"job {futures[-1].id} has overtaken an earlier one")
        for key, future in zip(keys, futures, strict=True):
            if future.result(PATIENCE).digest != self.digests[key]:
                self.broken.append(f"job {future.id} has another digest")
            future.remove()
        return len(keys)

    def act(self, user):
        chance = random.Random(f"{self.options.seed} {user}")
        cluster = adhex.Cluster(self.c.root / f"user{user}.toml")
        is_busy = user < BUSY_USERS
        pause = self.options.pause if is_busy else user - BUSY_USERS + 1
        count = 0
        while time.monotonic() + (delay := chance.expovariate(1 / pause)) < self.end:
            time.sleep(delay)
            sizes = ["small"]
            if is_busy:
                sizes = chance.choices(list(SIZES), [2, 6, 1], k=chance.randint(1, 4))
            count += self.run_burst(cluster, [(s, chance.randrange(VARIANTS)) for s in sizes])
        return count

    def harm(self, kind, node, seconds):
        c = self.c
        if kind == "kill":
            c.kill(node)
            time.sleep(seconds)
            c.start(node, memory=self.options.memory)
        elif kind == "pause":
            c.kill(node, number=signal.SIGSTOP)
            time.sleep(seconds)
            c.kill(node, number=signal.SIGCONT)
        else:
            sh("ip", "link", "set", f"stv{node}", "nomaster")
            time.sleep(seconds)
            sh("ip", "link", "set", f"stv{node}", "master", "stbr")

    def torment(self):
        """One fault at a time, and every fourth at the leader."""
        chance = random.Random(self.options.seed)
        for turn in itertools.count(1):
            if time.monotonic() + self.options.every > self.end:
                return
            lasts = chance.uniform(1, 10)
            time.sleep(self.options.every - lasts)
            kind, node = chance.choice(self.options.faults), chance.choice(self.c.nodes)
            if turn % 4 == 0:
                node = (self.c.status() or {"leader": node})["leader"]
            print(time.strftime("%T"), kind, node, f"for {lasts:.1f} s", file=sys.stderr)
            self.faults[kind] += 1
            self.harm(kind, node, lasts)
            self.broken += [f"{n} has ended" for n in self.c.nodes if not self.c.alive(n)]


def spread(times):
    seconds = [took for took, _ in times]
    median, slowest = np.round(np.percentile(seconds, [50, 99]), 2)
    worst = {job: round(took, 1) for took, job in sorted(times)[-8:]}
    return {"count": len(times), "median": median, "slowest_1%": slowest, "worst": worst}


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--nodes", type=int, default=12)
    parser.add_argument("--memory", default="128MiB", help="of each node")
    parser.add_argument("--seconds", type=float, default=1200)
    parser.add_argument("--pause", type=float, default=5, help="between a busy user's bursts")
    parser.add_argument("--faults", nargs="+", default=["kill", "pause", "cut"])
    parser.add_argument("--every", type=float, default=25, help="seconds between faults")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--logs", help="a folder for the nodes' logs")
    options = parser.parse_args()
    with lab(options.nodes, keep=options.logs) as c:
        sh("ip", "address", "add", "10.91.0.254/24", "dev", "stbr")  # For this process's calls.
        for node in c.nodes:
            c.start(node, memory=options.memory)
        for user in range(USERS):
            c.one("user", "add", f"user{user}", "--out", c.root / f"user{user}.toml")
        day = Day(c, options)
        with ThreadPoolExecutor(USERS + 1) as pool:
            faults = pool.submit(day.torment)
            jobs = sum(pool.map(day.act, range(USERS)))
        faults.result()
        day.broken += [f"{n} broke an invariant" for n in c.nodes if "invariant" in c.log(n)]
    times = {size: spread(took) for size, took in day.took.items()}
    print(json.dumps({"jobs": jobs, "faults": day.faults, **times}))
    sys.exit("\n".join(day.broken) or None)


if __name__ == "__main__":
    main()
