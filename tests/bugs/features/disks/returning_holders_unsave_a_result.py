"""A gradient's mask is on two machines that keep no records. They reboot with sound disks while the
job runs, and are back 6 s after it has computed its result, far within the 30 s that it waits for
them. promises.md says that a result waits until all that it needs is on two machines again. So it
must say `saved: true`.

The control has one more fault: an idle third machine stays off. With the argument `replaced`, one
of the two is replaced at once with an empty disk, and only the other is away."""

import shutil
import sys
import time

import numpy as np
from cases.harness.hosts import lab, now, until
from cases.ledger.kit import CONTROL, files, sheet
from cases.records.keepers import conclude, settle

SHAPE = (48, 48, 16)
with lab(6, shim=True) as c:
    for node in c.nodes:
        c.start(node, memory="1GiB" if node == "h0" else "1MiB")  # Only h0 gets blocks.
    *away, idle = sorted(set(c.nodes) - set(settle(c)["keepers"]) - {"h0"})
    others = [node for node in c.nodes if node not in away]
    for node in others:
        c.fail(node, "write", 28)  # So that it is known where the mask lies.
    np.save(c.root / "mask.npy", np.indices(SHAPE).sum(0) < 90)
    more = "[resources]\nsave_every=0"
    file = sheet(c.root / "job.toml", "gradient", SHAPE, (1, 1, 1), 3000, 'mask="mask.npy"', more)
    id = c.submit(file)
    assert until(lambda: (s := c.status(id)) and s["step"] > 0, 60, 0.05)
    c.kill(*away, *[idle] * CONTROL)
    for node in others:
        c.fail(node)
    assert not files(c, others, "input")
    if "replaced" in sys.argv[1:]:
        shutil.rmtree(c.data(away[0]))
        c.start(away.pop(0), memory="1MiB")
    assert until(lambda: (s := c.status(id)) and s["stage"] == "finishing", 200, 0.1)
    computed = now()
    assert until(lambda: "not on two machines" in str(c.status(id)), 15, 0.1)
    time.sleep(6)
    assert not c.status(id)["released"]
    for node in away:
        c.start(node, memory="1MiB")
    assert until(lambda: (s := c.status(id)) and s["released"], 60, 0.1)
    waited = now() - computed
    assert waited < 28, "the machine is too busy to tell this from copies-2"
    time.sleep(8)
    held = [files(c, [node], "input") for node in c.nodes]
    copies = min(sum(piece in disk for disk in held) for piece in set().union(*held))
    result = c.result(id, limit=120)
    conclude(
        not result["saved"]
        and f"the result was released after {waited:.0f} s, as its mask's machines came back. It "
        f"says `saved: false`, though each input is on {copies} disks or more",
        f"the result was released after {waited:.0f} s, and is saved",
    )
