"""A mask has a speck of tissue in a block of its own, on nodes of two threads, with the default
saves. A fit's first gradient is saved. A node dies late in the reverse pass of its second, and "a
crash deep in the reverse pass does not force a full rerun".

With `beats` it is a later one of a gradient's beats. With `control` there is no speck."""

import sys

from cases.recovery.tools import ENDED, fit, now, verdict, wait
from cases.stages.kit import cluster_of, next_epoch, slab

STEPS, SPECK = 4000 if "beats" in sys.argv else 12000, "control" not in sys.argv

with cluster_of(3, threads=2) as c:
    if "beats" in sys.argv:
        path = slab(c, "gradient", STEPS, SPECK, beats=14)
    else:
        path = slab(c, "fit", STEPS, SPECK, more=fit(3, "coarse=false"))
    id = c.one("submit", path)["id"]
    saved, since, saves = None, now(), {}
    while (s := wait(c, id, lambda s: True, 20))["state"] not in ENDED:
        at = (s["saved_evaluation"], s["saved_beat"], s["saved_phase"], s["saved_step"])
        if at != saved:
            saved, since = at, now()
            if s["saved_step"]:
                saves[at[:2]] = saves.get(at[:2], 0) + 1
        is_later = s["evaluation"] > 0 or s["beat"] > 0
        if is_later and s["phase"] == "reverse" and 0 < s["step"] < STEPS // 4:
            break
    assert s["state"] == "running" and s["epoch"] == 1, s
    unsaved = now() - since
    c.kill(min(s["nodes"], key=s["leader"].__eq__))
    after = next_epoch(c, s)
where = "evaluation {evaluation}, beat {beat}, {phase} step {step}".format
kept = (after["saved_evaluation"], after["saved_beat"], after["saved_phase"])
verdict(
    after["state"] == "done" or kept >= (s["evaluation"], s["beat"], "reverse"),
    f"saves by evaluation and beat: {saves}; at {where(**s)} of {STEPS} there had been none for "
    f"{unsaved:.0f} s; after a crash the job is at {where(**after)}",
)
