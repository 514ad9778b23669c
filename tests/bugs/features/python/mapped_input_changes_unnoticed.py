"""The manual says to open a large input with np.load(mmap_mode="r"). If that file is saved again
later, a function and a result's job must refuse it or keep the old values. The control saves the
new values under another name."""

import subprocess
from pathlib import Path

import adhex
import numpy as np
from cases.clients.desk import CONTROL, or_refused, scratch, small, times, verdict
from cases.harness.cluster import ADHEX

faults = []
with scratch(), adhex.Cluster(threads=1) as local:
    np.save("lat.npy", times(speed=0.4))
    job = small(observed=np.load("lat.npy", mmap_mode="r"))
    f, x = adhex.value_and_grad(job, ["sigma_l"], local), np.array([0.3])
    before, result = f(x)[0], local.run(job)
    np.save(
        "next.npy" if CONTROL else "lat.npy", times(speed=0.3)
    )  # The next recording. No call is running.

    if (after := or_refused(lambda: f(x)[0])) not in (None, before):
        faults.append(f"the same function at the same x gives {before:.4f}, and then {after:.4f}")
    if (again := or_refused(lambda: local.run(result.job))) and again.digest != result.digest:
        faults.append(f"run(result.job) gives the loss {again.loss:.4f} for {result.loss:.4f}")
    if or_refused(lambda: result.save("saved") or True):
        run = subprocess.run(
            [ADHEX, "run", "saved/job.json", "--out", "again", "--threads", "1"],
            capture_output=True,
        )
        if run.returncode == 0 and result.digest not in Path("again/result.json").read_text():
            faults.append(
                "result.save() stores the new values as the old result's input, so its job.json "
                "gives another digest"
            )
verdict(faults, "the changed file gives no other answer")
