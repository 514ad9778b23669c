"""operating.md says that `restore` deletes nothing, and that the replaced records are a backup.
A backup is taken while a job runs. The job ends, and is downloaded. The operator restores the
backup by mistake, and then restores the records that were set aside. The result must come back.
`control` takes the backup before the job is submitted."""

import os
import sys
import time

from cases.harness.hosts import job, lab
from cases.records.keepers import conclude, missing, settle, start

os.environ["ADHEX_ACCEPT"] = "unreached-tissue"
with lab(3) as c:
    start(c)

    def backup():
        return c.one("records", "backup", c.root / "records.bak", "--data", c.data("h0"), at="h0")

    def restore(file):
        return c.one("records", "restore", file, "--data", c.data("h0"), at="h0")

    if "control" in sys.argv:
        backup()
    id = c.submit(job(c.root / "job", kind="fit", shape=(24, 20, 16), steps=400, iterations=6))
    if "control" not in sys.argv:
        backup()
        assert c.status(id)["state"] in ("queued", "running")
    first = c.result(id, limit=120)
    assert first["rc"] == 0 and first["saved"], first
    time.sleep(4)
    aside = restore(c.root / "records.bak")["set_aside"]
    settle(c)
    time.sleep(5)
    restore(aside)
    settle(c)
    time.sleep(5)
    conclude(missing(c, [(id, first["bits"])], limit=60), "the result came back")
