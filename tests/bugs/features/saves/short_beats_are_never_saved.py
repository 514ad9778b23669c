"""A gradient of 64 beats, each about 0.4 s long, with the default saves ("a few seconds apart").
No 10 s may pass without a new save, and a crash late in the job must not send it back to its
start."""

import time

from cases.harness.cluster import cluster
from cases.recovery.tools import ENDED, job, now, result, submit_short_beats, verdict, wait

with cluster(4) as c:
    id = submit_short_beats(
        c, lambda steps: job(c.root / "job.toml", shape=(64, 48, 32), steps=steps, beats=64)
    )
    saved, since, gap = None, now(), 0
    while (
        gap < 10 and (s := wait(c, id, lambda s: True, 20))["state"] not in ENDED and s["beat"] < 56
    ):
        if (at := (s["saved_beat"], s["saved_phase"], s["saved_step"])) != saved:
            saved, since = at, now()
        gap = max(gap, now() - since)
        time.sleep(0.05)
    assert s["state"] not in ENDED, "the job was too quick to tell"
    c.kill(min(s["nodes"], key=s["leader"].__eq__))
    after = wait(c, id, lambda t: t["epoch"] > s["epoch"], 30)
    if after["state"] == "done":  # An ended job shows no save.
        after = [*result(c, id)["recoveries"], s][0]
verdict(
    gap < 10 and (after["saved_beat"] or 0) >= max(s["saved_beat"] or 0, 1),
    f"up to {gap:.0f} s passed without a save; after a crash in beat {s['beat']} of 64, the "
    f"saved beat is {after['saved_beat']}",
)
