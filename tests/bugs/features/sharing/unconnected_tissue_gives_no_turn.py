"""Ana's job has two pieces of tissue that don't touch, and fills the memory of two nodes. Once its
smaller piece has ended, Bob submits a job of a few seconds. Hers keeps saving, so it must give him
its turn. In the control a thin bridge joins the pieces. Needs what harness/hosts.py needs."""

import time

from cases.crowd.kit import write
from cases.harness.hosts import lab, now, until
from cases.rota.kit import CONTROL, end, two_pieces

STEPS = 300000

with lab(3) as c:
    for node, memory in zip(c.nodes, ["4MiB", "38MiB", "38MiB"], strict=True):
        c.start(node, memory=memory)
    assert until(c.whole, 60), "the cluster did not start"
    for user in "ana", "bob":
        c.one("user", "add", user, "--out", c.root / f"{user}.toml")
    long, short = (write(c.root / str(n), two_pieces(n, CONTROL)) for n in (STEPS, 4000))
    hers = c.submit(long, file=c.root / "ana.toml")
    s = until(lambda: (s := c.status(hers)) and (s["step"] or 0) > 0.42 * STEPS and s, 600)
    assert s and len(s["nodes"]) == 2, s
    his, began, saves = c.submit(short, file=c.root / "bob.toml"), now(), set()
    waits_for = ""
    while now() - began < 45 and (b := c.status(his))["state"] == "queued":
        saves.add(c.status(hers)["saved_step"])
        waits_for = b["waits_for"]
        time.sleep(0.5)
    took, order = now() - began, [x for n in c.nodes for x in c.log(n).splitlines() if "turn" in x]
    print(*order[:3], sep="\n")
end(
    "rota-2",
    len(saves) > 5 and took > 25,
    f"his job is {b['state']} after {took:.0f} s, and hers made {max(len(saves) - 1, 0)} saves. "
    f"His waited for {waits_for!r}",
)
