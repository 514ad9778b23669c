"""The second of two zones returns while the leader's messages don't reach one node, for less than
`silence_seconds`. That node still counts one zone, and puts all copies of its blocks there. The
result is released as saved, and the loss of that zone takes it.

While two zones are up, a result that is shown as saved must have every piece in both.
With `control`, no message is held back."""

import collections
import shutil
import signal
import time

from cases.checker.kit import CONTROL, end, nodes, until

ZONES = {"h0": "a", "h1": "a", "h2": "a", "h3": "a", "h4": "a", "h5": "b"}
SIZE = [48, 24, 24], [3, 2, 2], 40
SMALL = dict.fromkeys(["h0", "h1", "h2"], "1MiB")  # so the leader gets none of the job's blocks
with nodes(6, zones=ZONES, memories=SMALL) as c:
    c.set("silence_seconds", 30)
    for node in c.nodes[:5]:
        c.start(node)
    status = until(lambda: c.whole(c.nodes[:5]), 60)
    while status and status["leader"] not in ("h0", "h1"):  # or it might lose its seat to h5
        c.kill(status["leader"])
        c.start(status["leader"])
        status = until(lambda: c.whole(c.nodes[:5]), 60)
    c.start("h5")
    assert until(lambda: (s := c.whole()) and "h5" in s["keepers"], 90), c.status()
    least = c.one("check", c.job("job", *SIZE), "--threads=1")["least_memory"]
    job = c.job("job", *SIZE, memory_per_node=int(0.45 * least))  # so it takes three nodes

    def drained():
        s = c.status()
        return s and s["nodes"][5]["note"].startswith("drained") and c.whole(c.nodes[:5])

    for late in ["h3", "h4"] * 2:  # the job's first node must hear the leader
        c.one("cluster", "drain", "h5")
        leader = until(drained, 90)["leader"]
        c.cut(
            ["ca"], [late], "meta l4proto tcp reject with tcp reset", both=False
        )  # clients ask others
        for port in ["sport", "dport"] * (not CONTROL):
            c.cut([leader], [late], f"tcp {port} 7460 drop", both=False)
        c.one("cluster", "resume", "h5")
        assert until(lambda: (s := c.status()) and "h5" in s["keepers"], 50), c.status()
        placed = c.wait(id := c.submit(job), lambda s: s["epoch"], 15)["nodes"]
        if CONTROL or late not in placed[:1]:
            break
        c.one("cancel", id)
        c.heal()
    assert CONTROL or (late not in placed[:1] and leader not in placed), (late, placed)
    got = c.result(id, limit=8)
    if got["rc"] is None:
        c.heal()
        got = c.result(id)
    assert all(n["state"] == "up" for n in until(c.status, 60)["nodes"]), "a node was marked down"
    assert got["rc"] == 0 and got["saved"], got

    time.sleep(2)
    c.kill(*c.nodes, number=signal.SIGSTOP)
    held = collections.defaultdict(set)
    for node in c.nodes:
        for piece in c.pieces(node):
            if piece.startswith(f"precious-{id}-"):
                held[piece].add(ZONES[node])
    lone = [piece for piece, zones in held.items() if len(zones) < 2]

    c.kill(*c.nodes[:5])
    c.heal()
    c.kill("h5", number=signal.SIGCONT)
    for node in c.nodes[:5]:
        shutil.rmtree(c.data(node))
    accept = ["records", "accept-loss", "--data", c.data("h5")]
    assert until(lambda: c(*accept, at="h5")["rc"] == 0, 120, 1), "accept-loss was refused"
    for node in c.nodes[:5]:
        c.start(node)
    assert until(c.whole, 90), c.status()
    again = c.result(id, limit=30)
seen = (
    f"{len(lone)} of the {len(held)} pieces of a result that was released as saved lay in one "
    f"zone; after its loss, `result` gave {again['rc']} {again['err'][-120:].strip()}"
)
end("checker-1", lone or again.get("bits") != got["bits"], seen)
