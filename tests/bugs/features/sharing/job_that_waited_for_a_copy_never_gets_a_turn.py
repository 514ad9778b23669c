"""Ana's job of 150 core-seconds runs, and Bob's job of hours waits for its machines. Two machines
that hold both copies of a piece of Ana's save are off for about 15 s. Bob's job may get the
machines meanwhile. But once the two are back, Ana's job is far shorter, so it must go on within
90 s. With `control` Bob submits only once Ana's job has gone on.
Needs what harness/hosts.py needs."""

import itertools
import os

from cases.harness.hosts import lab, now
from cases.units.kit import CONTROL, causes, end, seen, slab, start

with lab(5) as c:
    ana, bob = start(c, "100MiB", ["ana", "bob"])
    size = (140, 90, 64), (6, 2, 1)
    id = c.submit(slab(c, 150, *size), file=ana)
    long = slab(c, 30000, *size)
    assert seen(c, id, lambda s: s["saved_step"], 60)
    other = None if CONTROL else c.submit(long, file=bob)
    assert CONTROL or not seen(c, other, lambda s: s["nodes"], 3), "both jobs run"
    before = c.status(id)["saved_step"]
    s = seen(c, id, lambda s: s["saved_step"] > before, 60)
    assert s

    keepers = set(c.status()["keepers"])
    held = {n: {p for p in c.pieces(n) if p.startswith("checkpoint")} for n in c.nodes}
    pairs = [p for p in itertools.combinations(c.nodes, 2) if len(keepers & set(p)) < 2]
    pair = max(
        (p for p in pairs if s["leader"] not in p), key=lambda p: len(held[p[0]] & held[p[1]])
    )
    c.kill(*pair)
    assert seen(c, id, lambda s: "no node that answers" in s["note"], 20), "no piece is missing"
    seen(c, id, lambda s: any("gave its turn" in cause for cause in causes(s)), 15)
    for node in pair:
        c.start(node, memory="100MiB")
    if CONTROL:
        step = c.status(id)["saved_step"]
        assert seen(c, id, lambda s: s["saved_step"] > step, 60)
        c.submit(long, file=bob)
    began, step = now(), c.status(id)["saved_step"]
    s = seen(
        c,
        id,
        lambda s: s["state"] == "done" or s["saved_step"] > step,
        int(os.environ.get("PATIENCE", 90)),
    )
    took, last, whole = now() - began, c.status(id), c.whole()
    assert s or whole, "the cluster is not whole again"
end(
    "units-5",
    not s,
    f"{took:.0f} s after {pair} came back, Ana's job is at step {last['step']} on {last['nodes']}, "
    f"and waits for {last['waits_for']!r}; its last stop: {causes(last)[-1:]}",
)
