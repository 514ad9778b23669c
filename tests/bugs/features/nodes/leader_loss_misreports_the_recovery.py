"""The leader's node dies 2,000 steps after a save, and the job's other nodes live. The recovery
must not say that the job stood at the saved step: the survivors know better. With the word
`control`, a node that does not lead dies."""

import sys
import time

from cases.harness.cluster import cluster, job
from cases.known.kit import end

with cluster(3) as c:
    file = job(
        c.root / "job.toml",
        kind="forward",
        shape=(64, 64, 48),
        steps=15000,
        blocks=(3, 2, 1),
        more="[resources]\nsave_every=7000\n",
    )
    file.write_text(file.read_text().replace("dt=0.03", "dt=0.03\ndense=true"))
    id = c.one("submit", file)["id"]
    seen = c.until(id, lambda s: (s["step"] or 0) > 9000 and s["saved_step"] == 7000)
    assert len(seen["nodes"]) > 1 and seen["leader"] in seen["nodes"] and seen["step"] < 12500, seen
    c.kill(next(n for n in seen["nodes"] if (n == seen["leader"]) != ("control" in sys.argv)))
    start = time.time() - 0.2
    c.until(
        id,
        lambda s: (
            s["state"] == "done"
            or (s["recoveries"] and s["epoch"] > seen["epoch"] and (s["step"] or 0) > seen["step"])
        ),
    )
    waited = time.time() - start
    result = c.one("result", id, "--out", c.root / "out")
fault = result["recoveries"][len(seen["recoveries"])]
said = (
    f"the job had been seen at step {seen['step']} and was back after {waited:.1f} s; the "
    f"recovery says step {fault['step']}, saved step "
    f"{fault['saved_step']}, {fault['seconds']:.1f} s and "
    f"{fault['redone_cell_steps'] // result['computed_cells']} steps redone"
)
end([said] * (fault["step"] is not None and fault["step"] < seen["step"] - 500), said)
