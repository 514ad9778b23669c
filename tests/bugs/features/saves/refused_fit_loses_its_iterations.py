"""A fit has saved five iterations when its inputs' files are away for a while, so that it is
refused. Its own state is sound on every disk. Once the inputs are back, those iterations must
still be there: as a fit that goes on, or as the preview of a refused one."""

import time

from cases.harness.cluster import cluster
from cases.recovery.tools import fit, job, result, status, verdict, wait

with cluster(3) as c:
    id = c.one(
        "submit", job(c.root / "job.toml", "fit", shape=(48, 48, 16), steps=700, more=fit(400))
    )["id"]
    saved = len(wait(c, id, lambda s: len(s["history"]) > 5, 60)["history"])
    c.kill(*c.nodes)
    inputs = [f for n in c.nodes for f in c.data(n).glob("pieces-1/input-*")]
    for number, file in enumerate(inputs):
        file.rename(c.root / f"away-{number}")
    assert inputs and c.up()[0] == 0
    wait(c, id, lambda s: False, 25)
    time.sleep(3)
    c.kill(*c.nodes)
    for number, file in enumerate(inputs):
        (c.root / f"away-{number}").rename(file)
    assert c.up()[0] == 0
    s, preview = status(c, id), result(c, id, "--preview")
    left = sum(len(list(c.data(n).glob(f"pieces-1/precious-{id}-*"))) for n in c.nodes)
kept = 0 if isinstance(preview, str) else len(preview["history"])
verdict(
    kept >= saved,
    f"{saved} iterations were saved, and {kept} are left, in {left} files. The fit is "
    f"{s['state']}: {s['reason']}",
)
