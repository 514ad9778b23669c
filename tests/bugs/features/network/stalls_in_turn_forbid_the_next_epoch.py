"""A job runs on four workers of eight. Three of its four begin to stand for 1.6 s of every 1.65,
one after another. None is silent for long enough to be marked down. The other five are sound.
Within 55 s the job must have left the three, and have gone on.

With `control` only one of them stalls."""

import contextlib

from cases.many.kit import CONTROL, causes, end, fleet, now, slab, spells

with fleet(8, "1GiB") as c, contextlib.ExitStack() as stalls:
    job = slab(c.root / "job.toml", "forward", (160, 48, 48), (4, 1, 1), 2_000_000)
    id = c.one("submit", job)["id"]
    first = c.wait(id, lambda s: s["saved_step"])
    assert len(first["nodes"]) == 4, first
    sick = set(first["nodes"][3 if CONTROL else 1 :])
    for turn, node in enumerate(sorted(sick)):
        stalls.enter_context(spells(c, node, 1.6, 0.05, turn * 0.55, always=True))
    began = now()

    def goes_on(s):
        return not sick & set(s["nodes"]) and s["step"] > first["step"] + 2000

    s = c.wait(id, lambda s: goes_on(s) or now() > began + 55, 90, 1)
    idle = [n["name"] for n in c.status()["nodes"] if n["name"][0] == "w" and not n["jobs"]]
    end(
        "many-6",
        not goes_on(s),
        f"after {now() - began:.0f} s the job is in epoch {s['epoch']} on {s['nodes']}, and has "
        f"taken "
        f"{s['step'] - first['step']} steps. Its recoveries are {causes(s)}, it waits for "
        f"{s['waits_for']!r}, and {idle} are idle",
    )
