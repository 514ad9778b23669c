"""A cluster that has been restarted once is made afresh while one node is paused. The node
wakes. Later the new leader's node restarts, which is an ordinary fault. The cluster must go on
serving. With the word `control`, the paused node is killed and never wakes."""

import shutil
import signal
import sys
import time

from cases.harness.cluster import cluster, job
from cases.known.kit import end


def start(c, *nodes):
    for node in nodes:
        c.one("cluster", "restart-node", node, "--dir", c.dir)


def serving(c, up):
    """The status, once that many nodes are up and all keepers serve."""
    deadline = time.time() + 40
    while time.time() < deadline:
        code, lines = c("status", "--timeout", 3)
        if (
            code == 0
            and sum(n["state"] == "up" for n in lines[-1]["nodes"]) >= up
            and not any("keeper" in w for w in lines[-1]["warnings"])
        ):
            return lines[-1]
        time.sleep(0.3)


with cluster(4) as c:
    keepers, faults = c.nodes[:3], []
    c.kill(*c.nodes)  # An earlier power cut, as any cluster of some age has had.
    c.up()
    assert serving(c, 4)
    c.kill("n3", number=signal.SIGSTOP)
    c.kill(*keepers)
    for node in keepers:
        shutil.rmtree(c.data(node))
    start(c, *keepers)
    status = serving(c, 3)
    assert status
    c.kill("n3", number=signal.SIGKILL if "control" in sys.argv else signal.SIGCONT)
    time.sleep(3)
    for restart in range(1, 11):
        c.kill(status["leader"])
        time.sleep(1)
        start(c, status["leader"])
        if not (status := serving(c, 3)):
            code, lines = c("status", "--timeout", 3)
            faults.append(
                f"40 s after restart {restart} of one node: "
                + str(
                    lines[-1].get("error") or [(n["name"], n["state"]) for n in lines[-1]["nodes"]]
                )
            )
            break
    id = c("submit", job(c.root / "job.toml"), "--timeout", 20)
    if id[0] != 0 or c("result", id[1][-1]["id"], "--out", c.root / "out", limit=30)[0] != 0:
        faults.append("a small job does not end")
end(faults, "the fresh cluster serves through ten restarts of its leader")
