"""Fast bundles cross a slow sheet, so more tiles are awake than the plan has guessed. The node
has just the job's least memory, for which `check` promises about one recomputation. The job must
not then recompute its steps over 50 times: it must end, wait for more nodes, or be refused. The
control's sheet has no bundles. Needs what harness/hosts.py needs."""

import numpy as np
from cases.crowd.kit import write
from cases.harness.hosts import lab, now, until
from cases.second.kit import CONTROL, checked, end
from cases.units.kit import causes, start

STEPS = 16000
x, _, z = 0.25 * np.indices((256, 1, 192))
sigma = 0.03 + 0.4 * ((z % 8 < 1) | (x < 2)) * (not CONTROL)
ball = {"center": [1, 0, 1], "radius": 1.5, "duration": 2, "amplitude": 0.5}
JOB = {
    "kind": "gradient",
    "accept": ["all"],
    "grid": {"shape": list(x.shape), "spacing": 0.25, "blocks": [1, 1, 1]},
    "time": {"dt": 0.005, "steps": STEPS},
    "tissue": {"sigma_l": sigma, "sigma_t": sigma / 2},
    "beat": [{"stimulus": [ball], "observed": 1 + np.hypot(x, z) / 0.7, "offset": 0}],
}

with lab(3) as c:
    least = checked(write(c.root / "job", JOB))["least_memory"]
    start(c, least, [])
    planned = c.one("check", job := write(c.root / "job", JOB))["recomputations"]
    assert planned < 50, planned

    def is_past_forward():
        s = c.status(id)
        return s and (s["stage"] == "reverse" or s["state"] in ("done", "refused")) and s

    def has_stopped():
        s = c.status(id)
        return s and (s["state"] != "running" or s["waits_for"]) and s

    id, began = c.submit(job), now()
    until(lambda: is_past_forward() or (now() - began > 5 and has_stopped()), 90)
    forward, first = now() - began, c.status(id)["step"]
    stopped = until(has_stopped, wait := min(max(6 * forward, 30), 80))
    s = c.status(id)
    assert stopped or s["stage"] == "reverse", s
    # The first steps in reverse cost twice the mean.
    times = 0 if stopped else wait / forward * STEPS / max(first - s["step"], 1) / 2
end(
    "second-9",
    times > 100,
    f"`check` gave {planned:.1f} recomputations, and the job is {s['state']}: {causes(s)}. "
    + (
        ""
        if stopped
        else f"It went back {first - s['step']} steps in {wait:.0f} s, where {STEPS} "
        f"took {forward:.0f} s forward. So it recomputes about {times:.0f} times"
    ),
)
