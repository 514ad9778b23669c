"""A long gradient begins on a cluster of one machine. Two more join at once, and `status` stops
warning. Deep in the reverse pass the job's node is killed and restarted. The job must have
saved, and go on from there. `control` submits the job after the two have joined."""

import sys

from cases.harness.hosts import lab, now, until
from cases.records.keepers import conclude, grow, settle, start

with lab(1) as c:
    start(c)
    file = c.root / "job.toml"
    file.write_text(
        'kind="gradient"\n[grid]\nshape=[48,48,24]\nspacing=0.25\nblocks=[1,1,1]\n[time]\n'
        "dt=0.03\nsteps=40000\ndense=true\n[tissue]\nsigma_l=0.3\nsigma_t=0.1\n"
        "[[beat]]\nobserved=10.0\noffset=0\n"
        "stimulus=[{center=[6,6,2],radius=1.2,duration=2,amplitude=0.5}]\n"
    )
    if "control" not in sys.argv:
        id = c.submit(file)
        assert until(lambda: c.status(id)["stage"] == "forward", 30)
    grow(c, "h1", "h2")
    warnings, grown = settle(c)["warnings"], now()
    if "control" in sys.argv:
        id = c.submit(file)
    s = until(
        lambda: (s := c.status(id)) and s["phase"] == "reverse" and s["step"] < 20000 and s, 200
    )
    assert s, c.status(id)
    seconds = now() - grown
    c.kill(s["nodes"][0])
    c.start(s["nodes"][0])
    after = until(
        lambda: (t := c.status(id)) and t["epoch"] > s["epoch"] and t["stage"] != "loading" and t,
        60,
    )
    conclude(
        after["phase"] == "forward"
        and f"{seconds:.0f} s after the cluster had three machines and the warnings {warnings}, "
        f"the job was at reverse step {s['step']} of 40000, "
        f"with saved_step = {s['saved_step']}. After one crash it was at forward step "
        f"{after['step']}",
        f"it went on at {after['phase']} step {after['step']}",
    )
