"""An operator restores a backup while a later job runs, sees the mistake, and undoes it with the
records that were set aside. The job is then back in the records, and must end."""

import sys
import time

from cases.harness.cluster import cluster, job
from cases.known.kit import end

with cluster(3) as c:
    file = job(
        c.root / "job.toml",
        kind="forward",
        shape=(48, 48, 32),
        steps=12000,
        blocks=(3, 2, 1),
        more="[resources]\nsave_every=1000\n",
    )
    file.write_text(file.read_text().replace("dt=0.03", "dt=0.03\ndense=true"))

    def settled():
        while (code_lines := c("status"))[0] or any(
            "keeper" in w for w in code_lines[1][-1]["warnings"]
        ):
            time.sleep(0.3)

    settled()
    c.one("records", "backup", c.root / "early.bak", "--data", c.data("n0"))
    id = c.one("submit", file)["id"]
    c.until(id, lambda s: s["saved_step"])
    c.one("records", "restore", c.root / "early.bak", "--data", c.data("n0"))
    time.sleep(3)
    settled()
    aside = max((c.data("n0") / "records/set-aside").glob("*.bak"), key=lambda p: p.stat().st_mtime)
    c.one("records", "restore", aside, "--data", c.data("n0"))
    settled()
    if "control" in sys.argv:  # A restart clears the fences.
        c.kill(*c.nodes)
        c.up()
    last, since = None, time.time()
    while (s := c.one("status", id))["state"] in ("queued", "running") and time.time() - since < 60:
        if (s["saved_step"] or 0) != last:
            last, since = s["saved_step"] or 0, time.time()
        time.sleep(0.5)
said = (
    f"the job is {s['state']} in epoch {s['epoch']}, phase {s['phase']}, saved step "
    f"{s['saved_step']}, note {s['note']!r}"
)
end([f"no new step in 60 s: {said}"] * (s["state"] != "done"), said)
