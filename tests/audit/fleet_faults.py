"""Seeded faults for a local cluster with three zones, notice and an archive."""

import random
import signal
import time
from pathlib import Path

from fleets import destroy, has_exited, wait_for_calm
from harness import LastingCluster, adhex, wait_until
from history import is_submitted

ZONES = 3


def archive_of(folder: Path) -> Path:
    return folder.with_name("archive")


def replace(cluster: LastingCluster, nodes: list[str], seconds: float) -> None:
    destroy(cluster, nodes)
    time.sleep(seconds)
    adhex("cluster", "up", "--dir", cluster.folder)


def move_a_job(cluster: LastingCluster, chance: random.Random) -> None:
    """A job may end before it has moved, so this drains busy nodes until one has."""

    def drain_one() -> bool:
        jobs = [job for job in cluster.json("status")["jobs"] if job["nodes"]]
        if not (jobs := [job for job in jobs if job["state"] == "running" and is_submitted(job)]):
            return False
        job = min(jobs, key=lambda job: (job["kind"] != "fit", job["fraction_done"] or 0))
        node = chance.choice(job["nodes"])

        def has_left() -> bool:
            now = cluster.json("status", job["id"])
            return now["state"] != "running" or node not in now["nodes"]

        cluster.run("cluster", "drain", node)
        wait_until(has_left)
        cluster.run("cluster", "resume", node)
        return "is being drained" in str(cluster.json("status", job["id"])["recoveries"])

    wait_until(drain_one)


def lose_a_zone(cluster: LastingCluster, chance: random.Random) -> None:
    """The leader's."""
    wait_for_calm(cluster)
    status = cluster.json("status")
    zones = {node["name"]: node["zone"] for node in status["nodes"]}
    lost = [node for node in zones if zones[node] == zones[status["leader"]]]
    replace(cluster, lost, chance.uniform(0.5, 4))


def give_notice(cluster: LastingCluster, chance: random.Random) -> None:
    """To a node of each zone, so that they may hold all copies of a piece. Their disks then go."""
    wait_for_calm(cluster)
    leaving = [chance.choice(cluster.nodes[zone::ZONES]) for zone in range(ZONES)]
    for node in leaving:
        cluster.signal(node, signal.SIGTERM)
    wait_until(lambda: all(has_exited(cluster, node) for node in leaving))
    replace(cluster, leaving, chance.uniform(0.5, 2))


def unmount_the_archive(cluster: LastingCluster, chance: random.Random) -> None:
    archive = archive_of(cluster.folder)
    away = archive.rename(archive.with_name("away"))
    time.sleep(chance.uniform(2, 4))
    away.rename(archive)


def torment_fleet(cluster: LastingCluster, seed: int) -> list[str]:
    """Deals every kind of fault once. Returns what it did."""
    chance = random.Random(seed)
    # The move is first, since it waits for a job. A cluster's first job needs the archive.
    others = chance.sample([lose_a_zone, give_notice, unmount_the_archive], 3)
    done = []
    for fault in [move_a_job, *others]:
        done.append(f"{time.time():.1f} {fault.__name__}")
        fault(cluster, chance)
    return done
