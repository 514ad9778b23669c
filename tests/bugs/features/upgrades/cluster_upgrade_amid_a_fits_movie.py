"""A lasting cluster of 0.4.0 is upgraded as the changelog says, while a fit makes the frames of its
movie. The fit must go on, and give a result. In `control` the upgrade comes during its search."""

import json

from cases.operator.ops import old_program
from cases.outside.kit import write_fit
from cases.vault.kit import ADHEX, CONTROL, conclude, lab, until

with lab(archive=False, program=old_program("829d7477")) as c:
    job = write_fit(c.root, 3, steps=3200)
    keys = json.loads(job.read_text())
    keys["beat"][0]["snapshot_interval"] = 0.1
    job.write_text(json.dumps(keys))
    id = c.submit(job)

    def has_come():
        return c.status(id)["history"] if CONTROL else any(c.dir.glob("nodes/**/*voltage_0_00*"))

    assert until(has_come, 200, 0.05)
    assert c.status(id)["state"] == "running"
    c.stop()
    c.program = ADHEX
    c.start()
    c.whole()
    got = c.result(id, limit=200)
conclude(got.startswith("exit") and got, "the fit gave its result")
