"""A fit to times with a clock is submitted to 0.2.0 with a key, and is still running when the
cluster is upgraded. It is then cancelled. The same file with the same key must still give its id,
since no earlier release has cancelled it. `control` stops the fit, and does not cancel it."""

import numpy as np
from cases.harness.hosts import job, lab, until
from cases.operator.ops import CONTROL, NEW, old_program, stop, use
from cases.records.keepers import conclude, said, start

with lab(3) as c:
    file = job(c.root / "job", kind="fit", shape=(32, 24, 12), steps=2000, iterations=500)
    np.save(file.parent / "o.npy", np.load(file.parent / "o.npy") + 5000)
    use(old_program("1d86bb1"))
    start(c)
    id = c.submit(file, "--key", "night")
    assert until(lambda: (c.status(id) or {}).get("history"), 60)
    stop(c)

    use(NEW)
    start(c)
    assert c.submit(file, "--key", "night") == id
    assert not c.status(id)["released"]
    c.one("stop" if CONTROL else "cancel", id)
    assert until(lambda: (c.status(id) or {}).get("released"), 120)
    reply = c("submit", file, "--key", "night")
    conclude(
        (reply["rc"] != 0 or reply["out"][-1]["id"] != id) and f"the key gives {said(reply)}",
        "the key gives its job",
    )
