"""Every copy of a result is gone, and `status` shows the job as refused. Then the leader's
machine dies. No copy has returned, so the job must still show as refused, and `result` must end
with 3. In the control the leader's machine comes back."""

import time

from cases.admin.kit import CONTROL, calm, conclude, job, lab, until


def state(c, id):
    return (c.status(id) or {}).get("state")


with lab(nodes=4, archive=False) as c:
    id = c.submit(job(c.root / "job"))
    assert "exit" not in c.result(id)
    calm(c)
    c.stop()
    for file in list(c.dir.glob("nodes/*/data/pieces-1/precious-*")):
        file.unlink()
    c.start()
    assert until(lambda: state(c, id) == "refused", 60), c.status(id)
    leader = calm(c)["leader"]
    c.kill(leader)
    assert until(lambda: (s := c.status()) and s["leader"] != leader, 60)
    if CONTROL:
        c.start(leader)
        c.whole()
    time.sleep(10)
    until(lambda: state(c, id) == "refused", 20)
    shown, answer = state(c, id), c.result(id, limit=25)

conclude(
    "checker-4",
    (shown != "refused" or not answer.startswith("exit 3"))
    and f"30 s later the job shows as {shown}, and `result` gives {answer[:120]!r} after 25 s",
    "the job still shows as refused",
)
