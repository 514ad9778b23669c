"""The nodes are paused so often that a large dense gradient takes 15 s from one fold to the next,
as the full-size fit did. Its saves in reverse must still come every 10 s, give or take the time to
write one. The control's nodes are not paused. Needs what harness/hosts.py needs, and 9 GiB."""

import itertools
import os
import signal
import time

import numpy as np
from cases.crowd.kit import write
from cases.harness.hosts import lab, now
from cases.second.kit import CONTROL, end
from cases.units.kit import seen, start

SHAPE, STEPS, FOLD = (384, 192, 96), 640, 128
FOLD_SECONDS = 15
ball = {"center": [24, 12, 6], "radius": 1.5, "duration": 2, "amplitude": 0.5}
JOB = {
    "kind": "gradient",
    "accept": ["all"],
    "grid": {"shape": list(SHAPE), "spacing": 0.125, "blocks": [3, 2, 1]},
    "time": {"dt": 0.025, "steps": STEPS, "round_steps": 4, "dense": True},
    "tissue": {"sigma_l": np.full(SHAPE, 0.28, "f4"), "sigma_t": 0.07, "fibres": [1, 0.5, 0.3]},
    "beat": [{"stimulus": [ball], "observed": np.full(SHAPE, 10, "f4")}],
}

with lab(3) as c:
    start(c, "3GiB", [])
    id = c.submit(write(c.root / "job", JOB), limit=200)
    s = seen(c, id, lambda s: s["stage"] == "reverse", 600)
    began, saves = now(), {}
    while s["state"] == "running" and s["step"] > FOLD // 2:
        saves.setdefault((s["saved_phase"], s["saved_step"]), now())
        is_ahead = (STEPS - s["step"]) / FOLD * FOLD_SECONDS > now() - began
        paused = [c.pids(node)[0] for node in c.nodes if is_ahead and not CONTROL]
        for number, seconds in 2 * [(signal.SIGSTOP, 0.25), (signal.SIGCONT, 0.02)]:
            for pid in paused:
                os.kill(pid, number)
            time.sleep(seconds if paused else 0.05)
        s = c.status(id) or s
    fold = (now() - began) * FOLD / (STEPS - s["step"])
    gaps = [b - a for a, b in itertools.pairwise([*saves.values(), now()])]
    assert CONTROL or 12 < fold < 18, f"a fold took {fold:.0f} s"
end(
    "fullsize-3",
    max(gaps) > 11.5,
    f"a fold took {fold:.0f} s, and the saves were {[round(gap, 1) for gap in gaps]} s apart",
)
