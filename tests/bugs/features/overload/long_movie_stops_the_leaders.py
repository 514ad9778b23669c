"""A job with eight beats of 1,000 frames, which is within the limits, runs on twelve nodes. In its
sixth beat, one node that is no keeper is killed, and a spare is free. The job must advance, and
`status` must answer within its default 30 s.

With `control` each beat has 50 frames, and the node is killed all the same. BEAT gives another."""

import os
import re
import time

from cases.harness.hosts import lab, now
from cases.tracks.kit import CONTROL, quick_disks, running, submit_spread, tissue, verdict

NODES, BEAT = 12, int(os.environ.get("BEAT", "5"))

with lab(NODES + 1) as c:
    quick_disks(c)
    keepers = c.up()["keepers"]
    film = {"snapshot_times": [0.05 * n for n in range(0, 8000, 160 if CONTROL else 8)]}
    path = tissue(c.root / "job.json", [16 * NODES, 16, 1], [NODES, 1, 1], 8000, [film] * 8)
    id = submit_spread(c, path, NODES)
    victim = next(n for n in running(c, id)["nodes"] if n not in keepers)
    began = answered = advanced = now()
    place, ended = (0, 0), None
    while now() - answered < 30 and now() - advanced < 60 and now() < (ended or now()) + 20:
        if said := c.status(id):
            answered = now()
            ended = ended or (said["state"] == "done" and now())
            if ended or (said["beat"], said["step"]) > place:
                place, advanced = (said["beat"], said["step"]), now()
        if place[0] >= BEAT and c.alive(victim):
            c.kill(victim)
        time.sleep(0.2)
    assert not (ended and c.alive(victim)), "the job outran the fault"
    logs = "".join(map(c.log, c.nodes))
    late = [float(x) for x in re.findall(r"renewing the lead is ([\d.]+) s late", logs)]
    verdict(
        "tracks-1",
        ended and now() - answered < 10,
        f"after {now() - began:.0f} s the job is {'done' if ended else 'not done'}, at (beat, "
        f"step) {place}. It last advanced {now() - advanced:.0f} s ago, and status last answered "
        f"{now() - answered:.0f} s ago. There were {logs.count('leads in term')} terms, and a "
        f"leader stood still for {max(late, default=0):.0f} s",
    )
