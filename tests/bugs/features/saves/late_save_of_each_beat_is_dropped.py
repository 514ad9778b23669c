"""A forward job of 64 beats of 520 steps asks for a save every 512 steps. Half its beats must not
pass without one, and a crash must not send it back to its start. With `control` it asks for
fewer saves, every 528 steps."""

import sys

from cases.harness.cluster import cluster
from cases.recovery.tools import job, verdict, wait
from cases.stages.kit import next_epoch

every = 528 if "control" in sys.argv else 512
with cluster(4) as c:
    more = f"[resources]\nsave_every={every}\n"
    path = job(c.root / "job.toml", "forward", (96, 96, 48), 520, beats=64, more=more)
    text = path.read_text().replace("observed=10.0\noffset=0\n", "")
    path.write_text(text.replace("dt=0.03", "dt=0.03\ndense=true"))
    id = c.one("submit", path)["id"]
    s = wait(c, id, lambda s: s["beat"] >= 48 or (s["beat"] >= 16 and s["seconds"] > 30), 600)
    assert s["state"] == "running" and s["seconds"] > 10, s
    c.kill(min(s["nodes"], key=s["leader"].__eq__))
    after = next_epoch(c, s)
verdict(
    after["state"] == "done" or after["beat"] >= s["beat"] // 2,
    f"after {s['seconds']:.0f} s, in beat {s['beat']}, the saved beat was {s['saved_beat']}; "
    f"after a crash the job is in beat {after['beat']}",
)
