"""A gradient's mask is on two machines that keep no records, since the other disks were full when
it was submitted. While the job runs, those two are switched off for a minute, with sound disks.
promises.md says that a result waits until all that it needs, with the job's inputs, is on two
machines again. So the job must not be released as `done` meanwhile, nor say `saved: false` later.

In the control the two are back after 5 s."""

import time

import numpy as np
from cases.harness.hosts import lab, until
from cases.ledger.kit import CONTROL, files, sheet
from cases.records.keepers import conclude, said, settle

SHAPE = (64, 64, 16)
with lab(6, shim=True) as c:
    for node in c.nodes:
        c.start(node, memory="1GiB" if node == "h0" else "1MiB")  # Only h0 gets blocks.
    away = sorted(set(c.nodes) - set(settle(c)["keepers"]) - {"h0"})[:2]
    others = [node for node in c.nodes if node not in away]
    for node in others:
        c.fail(node, "write", 28)
    np.save(c.root / "mask.npy", np.indices(SHAPE).sum(0) < 120)
    more = "[resources]\nsave_every=0"
    file = sheet(c.root / "job.toml", "gradient", SHAPE, (1, 1, 1), 4000, 'mask="mask.npy"', more)
    id = c.submit(file)
    assert until(lambda: (s := c.status(id)) and s["step"] > 0, 60, 0.05)
    c.kill(*away)
    for node in others:
        c.fail(node)
    assert not files(c, others, "input")
    early = until(lambda: (s := c.status(id)) and s["released"] and s, 5 if CONTROL else 75)
    listed = early and c("results")["out"]
    fetched = early and said(c.result(id, limit=5))
    ended = [node for node in others if not c.alive(node)]
    for node in away:
        c.start(node, memory="1MiB")
    settle(c)
    time.sleep(2)
    result = c.result(id, limit=120)
    conclude(
        (early or ended or not result.get("saved"))
        and f"with its mask on no machine that is up, the job was {early and early['state']}, and "
        f"`results` gave {listed}, and `result` {fetched}. With all back: saved is "
        f"{result.get('saved')}. Nodes that ended: {ended}",
        "the result waited for its inputs",
    )
