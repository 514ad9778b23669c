"""Bob's long job of one block needs a quarter of a node. Ana's gradient of hours needs a seventh of
the cluster's memory, and has taken all that was spare. The operator drains Bob's node. "A running
job moves off a node that drains", so his must, with memory that hers can do without.

With `control` the node is killed instead, which shows that the others have room for both. With
`stall` it stands still for 95% of the time instead."""

import signal
import sys
import threading
import time

from cases.crowd.kit import CONTROL, dense_run, end, user, write
from cases.harness.cluster import cluster
from cases.receipts.kit import dense_gradient, signal_node

LIMIT = 75
over = threading.Event()


def stall(c, node):
    while not over.is_set():
        signal_node(c, node, signal.SIGSTOP)
        over.wait(0.9)
        signal_node(c, node, signal.SIGCONT)
        time.sleep(0.05)


with cluster(4, "256MiB") as c:
    ana, bob = user(c, "ana"), user(c, "bob")
    narrow = write(c.root / "narrow", dense_run([72, 64, 48], [1, 1, 1], 9_000_000))
    long = write(c.root / "long", dense_gradient([96, 96, 32], [4, 3, 1], 2_000_000))
    his = c.one("submit", narrow, *bob)["id"]
    [node] = c.until(his, lambda s: s["step"] > 0)["nodes"]
    hers = c.one("submit", long, *ana)["id"]
    c.until(hers, lambda s: s["step"] > 0)
    assert c.one("status", his)["nodes"] == [node]
    staller = threading.Thread(target=stall, args=(c, node), daemon=True)
    if CONTROL:
        c.kill(node)
    elif "stall" in sys.argv:
        staller.start()
    else:
        c.one("cluster", "drain", node)
    began = time.time()
    status = c.until(his, lambda s: s["nodes"] not in ([], [node]) or time.time() - began > LIMIT)
    waited, other = time.time() - began, c.one("status", hers)
    [shown] = [n for n in c.one("status")["nodes"] if n["name"] == node]
    over.set()
    if staller.is_alive():
        staller.join()
end(
    status["nodes"] in ([], [node]),
    f"after {waited:.0f} s {node} is {shown['state']} ({shown['note']!r}), and Bob's job is on "
    f"{status['nodes']}. Ana's is on {other['nodes']}, has done {other['fraction_done']:.1%}, and "
    f"lists {[r['cause'] for r in other['recoveries']]}",
)
