"""For tests in which several nodes go at once."""

import shutil
import signal
from pathlib import Path

from harness import LastingCluster, wait_until


def has_exited(cluster: LastingCluster, node: str) -> bool:
    try:
        return not Path(f"/proc/{cluster.pid(node)}/cmdline").read_text()
    except (FileNotFoundError, ProcessLookupError):
        return True


def destroy(cluster: LastingCluster, nodes: list[str]) -> None:
    running = [node for node in nodes if not has_exited(cluster, node)]
    for number in signal.SIGSTOP, signal.SIGKILL:
        for node in running:
            cluster.signal(node, number)
    wait_until(lambda: all(has_exited(cluster, node) for node in nodes))
    for node in nodes:
        shutil.rmtree(cluster.data(node).rename(cluster.data(node).with_name("gone")), True)


def wait_for_calm(cluster: LastingCluster) -> None:
    wait_until(lambda: cluster.count_up() == len(cluster.nodes))
    wait_until(lambda: all("suspicions" in text for text in cluster.json("status")["warnings"]))
