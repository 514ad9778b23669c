"""Five machines run a job. A keeper restarts as another loses its disk, so the records restart.
The other three nodes run all along, so no recovery may say that they were restarted. With `control`
no disk is lost."""

import shutil
import time

from cases.harness.hosts import job, lab, until
from cases.operator.ops import CONTROL, begin
from cases.records.keepers import conclude, start

with lab(5) as c:
    assert start(c)["keepers"] == ["h0", "h1", "h2"]
    id = c.submit(job(c.root / "job", "forward", shape=(48, 48, 48), blocks=(2, 2, 2), steps=10**6))
    assert until(lambda: (c.status(id) or {}).get("step"), 60)
    c.kill("h1", "h2")
    if not CONTROL:
        shutil.rmtree(c.data("h2"))
    begin(c, "h1", "h2")
    time.sleep(15)
    until(c.status, 60)
    logs = "".join(path.read_text() for path in c.root.rglob("*.log"))
    assert "h1 was restarted" in logs or "h2 was restarted" in logs
    named = [node for node in ("h0", "h3", "h4") if f"{node} was restarted" in logs]
    conclude(named and f"{named} are said to have restarted", "only h1 and h2 have restarted")
