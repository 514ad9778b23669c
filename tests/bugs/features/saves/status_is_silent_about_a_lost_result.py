"""The scrub finds every copy of an old result damaged. `status` must then warn, or list that job.
In the control one copy stays sound, so nothing is lost."""

import time

from cases.tending.kit import CONTROL, conclude, flip, job, lab, until

with lab(archive=False) as c:
    path = job(c.root / "job", steps=40, blocks=(1, 1, 1))
    ids = [c.submit(path) for _ in range(23)]
    digest = c.result(ids[-1])

    def copies(node):
        return list((c.data(node) / "pieces-1").glob(f"precious-{ids[0]}-*activation*"))

    assert until(lambda: all(map(copies, c.nodes)))
    harmed = c.nodes[1:] if CONTROL else c.nodes
    for node in harmed:
        flip(copies(node)[0], 9)
    assert until(lambda: all("is damaged" in c.log(node) for node in harmed), 180)
    time.sleep(20)
    status = c.status()
    is_told = status["warnings"] or any(j["state"] == "refused" for j in status["jobs"])
    found = c.result(ids[0])
    conclude(
        "tending-5",
        found != digest
        and not is_told
        and f"`status` has no warning and no refused job, and `result` gives {found}",
        "the result is there, or `status` tells of its loss",
    )
