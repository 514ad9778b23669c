"""Nodes are listed by host name, as in the manual. h3's machine fails, and a new one gets its
host name and starts with an empty folder. Then the old machine boots. "The old one is not
admitted while the new one is up", so a new job's pieces must not go to its disk, nor may the new
one lose the name. With `control` the new one has another host name, and gives it as --address."""

import time

from cases.harness.hosts import job, lab, now, sh, until
from cases.network.net import CONTROL, start, states, up, verdict

with lab(4) as c:
    c.add_host("h4")
    names = c.root / "hosts"

    def point(**to):
        return names.write_text(
            "127.0.0.1 localhost\n" + "".join(f"{c.ip[to.get(h, h)]} {h}\n" for h in c.ip)
        )

    point()
    sh("mount", "--bind", names, "/etc/hosts")  # In this script's own mount namespace.
    text = c.file.read_text()
    for node in c.nodes:
        text = text.replace(c.ip[node] + ":", node + ":")
    c.file.write_text(text)
    up(c, address=None)
    c.kill("h3")
    assert until(lambda: states(c)["h3"] == "down", 20)
    point(**{} if CONTROL else {"h3": "h4"})
    start(c, "h4", name="h3", address="h4" if CONTROL else None)

    def machine(s):
        return next(n["machine"] for n in s["nodes"] if n["name"] == "h3")

    new = machine(until(c.whole, 30))
    start(c, "h3", address=None)
    time.sleep(10)
    began, reply = now(), c("submit", job(c.root / "job"), limit=70)
    took, done = (
        now() - began,
        reply["rc"] == 0 and c.result(reply["out"][-1]["id"], limit=30)["rc"] == 0,
    )
    time.sleep(4)
    s = c.status()
    verdict(
        done and machine(s) == new and not c.pieces("h3"),
        f"submit took {took:.0f} s; h3 is the {'new' if machine(s) == new else 'old'} machine; "
        f"the old disk got {len(c.pieces('h3'))} pieces, and the new one "
        f"{len(c.pieces('h4'))}; warnings: {s['warnings']}, note: {s['nodes'][3]['note']!r}",
    )
