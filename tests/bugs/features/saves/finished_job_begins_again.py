"""A gradient with a speck of tissue runs on a cluster of one machine, and a second joins. The job
"may first end its beat", and does. It must not throw all that away while it writes its result.

With `control` there is no speck."""

import sys

import numpy as np
from cases.harness.cluster import cluster
from cases.recovery.tools import ENDED, job, result, verdict, wait

SHAPE, STEPS = (320, 192, 128), 500

with cluster(1) as c:
    c.kill("n0")
    c.one("cluster", "up", "--dir", c.dir, "--threads", 2, "--memory", "8GiB")
    mask = np.zeros(SHAPE, bool)
    mask[:152] = True
    np.save(c.root / "times.npy", np.where(mask, np.float32(10), np.nan))
    mask[200:204, 10:14, 10:14] = "control" not in sys.argv
    np.save(c.root / "mask.npy", mask)
    path = job(c.root / "job.toml", "gradient", SHAPE, STEPS, (2, 1, 1))
    text = path.read_text().replace("observed=10.0", 'observed="times.npy"')
    text = text.replace("spacing=0.25", 'spacing=0.25\nmask="mask.npy"').replace("[40.0,", "[8.0,")
    text = text.replace('"coarse-grid","unreached-tissue"', '"all"')
    path.write_text(text.replace("dt=0.03", "dt=0.03\ndense=true"))
    id = c.one("submit", path)["id"]
    last = first = wait(c, id, lambda s: s["step"] > 0, 120)
    c.nodes.append("n1")
    c.one("cluster", "add-node", "--dir", c.dir)
    while (s := wait(c, id, lambda s: True, 20))["state"] not in ENDED:
        last = s if s["epoch"] == first["epoch"] else last
    got = result(c, id)
lost = [r for r in got["recoveries"] if r["phase"] == "finishing" and r["saved_step"] == 0]
verdict(
    not lost,
    f"the machine joined at step {first['step']}; the first epoch ran for {last['seconds']:.0f} s, "
    f"and the job for {got['seconds']:.0f} s. It went back "
    + str([f"from {r['phase']} to {r['saved_phase']} {r['saved_step']}" for r in got["recoveries"]])
    + f", and redid {sum(r['redone_cell_steps'] for r in got['recoveries']):,} of "
    f"{got['effort']['cell_steps']:,} cell steps",
)
