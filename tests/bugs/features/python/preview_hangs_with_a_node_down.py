"""One node of four is down. Previews of a running fit must come, at the latest once the fit has
ended. `control` leaves the node up."""

import time

from cases.audit.kit import CONTROL, long_fit, until, verdict
from cases.harness.cluster import cluster

with cluster(4) as c:
    spare = next(node for node in c.nodes if node not in c.one("status")["keepers"])
    if not CONTROL:
        c.kill(spare)
        assert until(lambda: any(node["state"] == "down" for node in c.one("status")["nodes"]), 20)
    id = c.one("submit", long_fit(c.root))["id"]
    c.until(id, lambda status: len(status["history"]) > 2)
    previews = []
    try:
        while (
            len(previews) < 40
            and c.one("status", id)["state"] == "running"
            and sum(p.poll() is None for p in previews) < 8
        ):
            previews.append(
                c.start("result", id, "--preview", "--out", c.root / f"preview-{len(previews)}")
            )
            time.sleep(0.1)
        c.one("stop", id)
        c.one("result", id, "--out", c.root / "result")
        until(lambda: all(p.poll() is not None for p in previews), 60)
        hung = [p for p in previews if p.poll() is None]
    finally:
        for preview in previews:
            preview.kill()
    said = hung and hung[0].communicate()[1].strip().splitlines()[-1]
    failed = [p.communicate()[1].strip() for p in previews if p not in hung and p.returncode != 0]
verdict(
    (
        hung
        and f"{len(hung)} of {len(previews)} previews still wait, 60 s after the fit's result "
        f"was fetched: {said}"
    )
    or (failed and f"a preview failed: {failed[0]}"),
    f"all {len(previews)} previews came",
)
