"""Four machines hold two jobs at a time. Ana has two long jobs, and one has given its turn to
Bob's. The leader, which computes nothing, is restarted. Cy holds no thread, and submits a job that
is far shorter than the others. It must start within 60 s. In the control the leader stays. Needs
what harness/hosts.py needs."""

import time

from cases.crowd.kit import dense_run, write
from cases.harness.hosts import lab, now, until
from cases.second.kit import CONTROL, checked, end
from cases.units.kit import causes, seen


def slab(folder, steps):
    return write(folder, dense_run([160, 100, 80], [2, 1, 1], steps))


def restart_leader(c):
    old = c.status()
    c.kill(old["leader"])
    c.start(old["leader"], memory=memory[old["leader"]])
    new = until(lambda: (s := c.whole()) and s["term"] > old["term"] and s, 60)
    assert new
    return new


with lab(5) as c:
    size = checked(slab(c.root / "unit", 1000))
    long, short = (slab(c.root / f"{s}", int(1000 * s / size["core_seconds"])) for s in (30000, 40))
    memory = dict.fromkeys(c.nodes, int(0.75 * size["least_memory"])) | {"h0": "20MiB"}
    for node in c.nodes:
        c.start(node, memory=memory[node])
    assert (s := until(c.whole, 60)), "the cluster did not start"
    assert s["leader"] == "h0" or any(restart_leader(c)["leader"] == "h0" for _ in range(8))
    ana, bob, cy = (c.root / f"{user}.toml" for user in ("ana", "bob", "cy"))
    for file in ana, bob, cy:
        c.one("user", "add", file.stem, "--out", file)

    ids = [c.submit(long, file=ana), c.submit(long, file=ana)]
    for id in ids:
        assert (s := seen(c, id, lambda s: s["saved_step"], 60)) and len(s["nodes"]) == 2, s
    ids.append(c.submit(long, file=bob))
    assert seen(c, ids[2], lambda s: s["saved_step"], 60), "Bob got no turn"
    assert sorted(len(c.status(id)["nodes"]) for id in ids) == [0, 2, 2]
    if not CONTROL:
        assert c.status()["leader"] == "h0"
        restart_leader(c)
    time.sleep(5)
    id, began = c.submit(short, file=cy), now()
    s = seen(c, id, lambda s: s["state"] != "queued", 60)
    took, last = now() - began, c.status(id)
    print([(j["user"], j["nodes"], j["waits_for"], causes(j)) for j in c.status()["jobs"]])
    assert not s or s["state"] in ("running", "done"), s
end("second-3", not s, f"after {took:.0f} s, Cy's job is {last['state']}: {last['waits_for']!r}")
