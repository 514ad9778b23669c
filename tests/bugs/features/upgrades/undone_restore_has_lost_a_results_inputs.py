"""A backup is taken while a job with a mask runs, and the job is then done and saved. The backup is
restored, so the job runs again, and its owner cancels that second run. Nobody removes it. Later the
operator undoes the restore, with the records that were set aside. A job keeps the result that it
had until it is removed, so it must come back. `control` lets the second run finish. It takes up to
17 minutes."""

import json
import time

import numpy as np
from cases.harness.hosts import job, lab, until
from cases.operator.ops import CONTROL, records
from cases.records.keepers import conclude, missing, settle, start

SHAPE = (48, 40, 24)
with lab(3) as c:
    start(c)
    file = job(c.root / "job", shape=SHAPE, steps=4000)
    np.save(file.parent / "mask.npy", np.indices(SHAPE).sum(0) < 90)
    file.write_text(file.read_text().replace("[grid]", '[grid]\nmask="mask.npy"'))
    file.write_text(file.read_text().replace("[time]", "[time]\ndense=true"))
    id = c.submit(file)
    assert records(c, "h0", "backup", c.root / "records.bak")["rc"] == 0
    assert c.status(id)["state"] in ("queued", "running")
    result = c.result(id, limit=300)
    assert result["saved"], result

    reply = records(c, "h0", "restore", c.root / "records.bak")
    assert reply["rc"] == 0, reply
    if not CONTROL:
        assert c.one("cancel", id)["state"] == "cancelled"
    settle(c)

    def inputs():
        return sum(len(list(c.data(node).glob("pieces-1/input-*"))) for node in c.nodes)

    had = inputs()
    until(lambda: not inputs(), 980, pause=5)
    print(json.dumps({"input files": [had, inputs()]}))
    undone = records(c, "h0", "restore", reply["out"][-1]["set_aside"])
    assert undone["rc"] == 0, undone
    settle(c)
    time.sleep(5)
    conclude(missing(c, [(id, result["bits"])], limit=60), "the result is back, with its bits")
