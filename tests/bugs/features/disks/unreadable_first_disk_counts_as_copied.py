"""A cluster of one machine runs a fit. Its disk begins to fail every read, so two machines are
added. No piece can be copied to them, so `status` must go on warning, and show nothing as saved.

In the control the disk fails every write instead, and all pieces are copied."""

import time

from cases.harness.hosts import job, lab, until
from cases.ledger.kit import CONTROL, files, long_fit, three_keepers
from cases.records.keepers import conclude, grow, start

with lab(1, shim=True) as c:
    start(c)
    assert c.result(c.submit(job(c.root / "old")))["rc"] == 0
    id = long_fit(c)
    c.fail("h0", "write" if CONTROL else "read", 5)
    c.kill("h0")
    c.start("h0")
    assert until(lambda: (s := c.status()) and "defective" in s["nodes"][0]["note"], 90)
    grow(c, "h1", "h2")
    assert until(lambda: three_keepers(c), 60)
    time.sleep(20)
    shown = until(lambda: c.status(id), 30)
    warnings = until(c.status, 30)["warnings"]
    single = files(c, ["h0"]) - files(c, ["h1", "h2"])
    ours = {name for name in single if name.startswith(f"precious-{id}-")}
    words = (
        f"{len(single)} pieces are only on h0, {len(ours)} of them the fit's. Its saved_evaluation "
        f"is {shown['saved_evaluation']}, and the warnings are {warnings}"
    )
    warned = any("copies" in w for w in warnings)
    conclude(
        ((single and not warned) or (ours and shown["saved_evaluation"] is not None)) and words,
        words,
    )
