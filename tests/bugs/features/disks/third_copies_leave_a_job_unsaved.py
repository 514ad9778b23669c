"""Three disks have 120 MiB free each. A finished job's result of 105 MiB stays on them, with its
third copies. Without those, each disk would have 50 MiB. A gradient is then submitted, whose step
takes a few MiB, and one of its nodes crashes halfway through the reverse pass. The job must go on
from a step of the reverse pass. With `control` there is no earlier job, and each disk has 50 MiB.
Needs what harness/hosts.py needs."""

import numpy as np
from cases.crowd.kit import dense_run, write
from cases.harness.hosts import lab, until
from cases.harness.jobs import heart
from cases.units.kit import CONTROL, done, end, leave_room, seen, start, ticks

STEPS = 12000
job = heart(np.random.default_rng(1), "gradient", (96, 48, 24), (3, 1, 1), STEPS, dt=0.005)
job["time"]["dense"], job["accept"] = True, ["all"]
earlier = dense_run([64, 64, 32], [2, 2, 1], 208)
earlier["beat"][0]["snapshot_times"] = [0.06 * n for n in range(1, 105)]

with lab(3, disk_mib=1024) as c:
    start(c, "1GiB", [])
    leave_room(c, 50 if CONTROL else 120)
    if not CONTROL:
        assert seen(c, c.submit(write(c.root / "earlier", earlier)), lambda s: s["released"], 60)

        def mib_of_pieces():
            return (
                sum(p.stat().st_size for n in c.nodes for p in c.data(n).glob("pieces-1/p*")) >> 20
            )

        assert until(lambda: mib_of_pieces() > 310, 90, 1), "the result got no third copies"
        assert until(lambda: all(n["free_disk"] < 9 << 20 for n in c.status()["nodes"]), 30)
        print(c.status()["warnings"])
    id = c.submit(write(c.root / "job", job))
    s = seen(c, id, lambda s: done(s) > 1.5 * STEPS, 200)
    assert s and s["state"] == "running", s
    c.kill(node := min(s["nodes"], key=s["leader"].__eq__))
    c.start(node)
    count = len(s["recoveries"])
    after = seen(c, id, lambda s: len(s["recoveries"]) > count and s["stage"] != "loading", 60)
    assert after, "the job did not go on"
    back = after["recoveries"][count]
end(
    "units-8",
    ticks(back["saved_phase"], back["saved_step"], STEPS) < STEPS,
    f"a crash at reverse step {s['step']} of {STEPS} went back to {back['saved_phase']} step "
    f"{back['saved_step']}; the job's note was {s['note'][:170]!r}",
)
