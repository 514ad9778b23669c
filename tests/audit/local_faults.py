"""Seeded faults for a local cluster, one at a time, as docs/promises.md says it can bear."""

import random
import re
import shutil
import signal
import time
from pathlib import Path

from harness import LastingCluster

# docs/operating.md: copies are made again 3 s after a node returns. Two lost disks within that
# time may cost a saved step.
REPAIR_SECONDS = 6
CRASH = re.compile("broken invariant|terminate called")


def crashed_logs(folder: Path) -> list[Path]:
    """A fault's restart would hide a node that had stopped by itself."""
    return [log for log in folder.glob("nodes/*/log") if CRASH.search(log.read_text())]


def data_of(cluster: LastingCluster, node: str) -> Path:
    return cluster.folder / "nodes" / node / "data"


def crash(cluster: LastingCluster, node: str, seconds: float) -> None:
    cluster.signal(node)
    time.sleep(seconds)


def pause(cluster: LastingCluster, node: str, seconds: float) -> None:
    cluster.signal(node, signal.SIGSTOP)
    time.sleep(seconds)
    cluster.signal(node, signal.SIGCONT)


def kill(cluster: LastingCluster, node: str, seconds: float) -> None:
    crash(cluster, node, seconds)
    cluster.restart(node)


def restart(cluster: LastingCluster, node: str, seconds: float) -> None:
    cluster.restart(node)
    time.sleep(seconds)


def empty_disk(cluster: LastingCluster, node: str, seconds: float) -> None:
    crash(cluster, node, seconds)
    shutil.rmtree(data_of(cluster, node))
    cluster.restart(node)
    time.sleep(REPAIR_SECONDS)


def old_disk(cluster: LastingCluster, node: str, seconds: float) -> None:
    data = data_of(cluster, node)
    crash(cluster, node, 0.5)
    old = shutil.copytree(data, data.with_name("old"))
    cluster.restart(node)
    time.sleep(seconds)
    crash(cluster, node, 0.5)
    shutil.rmtree(data)
    old.rename(data)
    cluster.restart(node)
    time.sleep(REPAIR_SECONDS)


def torment(cluster: LastingCluster, seed: int, until: float) -> list[str]:
    """Deals every kind of fault once, then more until the time comes. Returns what it did."""
    chance = random.Random(seed)
    done: list[str] = []
    while not done or time.monotonic() < until:
        for fault in chance.sample([pause, kill, restart, empty_disk, old_disk], 5):
            node = chance.choice(cluster.nodes)
            done.append(f"{time.time():.1f} {fault.__name__} {node}")
            fault(cluster, node, chance.uniform(0.5, 4))
            time.sleep(chance.uniform(0, 1))
    return done
