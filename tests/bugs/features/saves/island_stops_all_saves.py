"""A mask has a speck of tissue in a block of its own, as segmentations do. Saves are at their
default. A node dies late in the reverse pass, and "a crash 3,000 steps into the reverse pass
must not force a full rerun". With the argument `control` there is no speck."""

import sys

import numpy as np
from cases.harness.cluster import cluster
from cases.recovery.tools import job, verdict, wait

with cluster(4) as c:
    shape = (192, 96, 48)
    mask = np.zeros(shape, bool)
    mask[:120] = True
    np.save(c.root / "times.npy", np.where(mask, 20.0, np.nan))
    mask[180:184, 10:14, 10:14] = sys.argv[1:] != ["control"]
    np.save(c.root / "mask.npy", mask)
    for steps in 7000, 14000, 28000:  # Longer, if this machine was too quick for a save to be due.
        path = job(c.root / "job.toml", shape=shape, steps=steps, blocks=(4, 1, 1))
        text = (
            path.read_text()
            .replace("[24.0,", "[4.0,")
            .replace("10.0", '"times.npy"')
            .replace(',"unreached-tissue"', "")
        )
        path.write_text(
            text.replace("spacing=0.25", 'spacing=0.25\nmask="mask.npy"').replace(
                "dt=0.03", "dt=0.03\ndense=true"
            )
        )
        id = c.one("submit", path)["id"]
        s = wait(
            c,
            id,
            lambda s, steps=steps: s["phase"] == "reverse" and s["step"] < steps * 5 // 14,
            700,
        )
        if s["seconds"] > 10:
            break
        c("cancel", id)
    assert s["state"] == "running" and s["phase"] == "reverse" and s["seconds"] > 10, s
    c.kill(min(s["nodes"], key=s["leader"].__eq__))
    after = wait(
        c,
        id,
        lambda t: (
            t["epoch"] > s["epoch"] and (t["saved_phase"] == "reverse" or t["phase"] == "forward")
        ),
        15,
    )
verdict(
    after["saved_phase"] == "reverse",
    f"after {s['seconds']:.0f} s, at reverse step {s['step']} of {steps}, the saved step was "
    f"{s['saved_step']}; "
    f"after a crash the job is at {after['phase']} step {after['step']}",
)
