"""A job with an array in memory is submitted, and its result is taken from the future. Its `job`
must run again, and so must what `save` writes. The control uses cluster.run."""

import os
import subprocess

import adhex
from cases.clients.desk import CONTROL, scratch, small, verdict
from cases.harness.cluster import ADHEX

faults = []
with scratch(), adhex.Cluster(threads=1) as local:
    result = local.run(small()) if CONTROL else local.submit(small()).result()
    try:
        assert local.run(result.job).digest == result.digest
    except adhex.Error as error:
        faults.append(f"run(result.job) gives: {str(error)[:90]}")
    result.save("saved")
    if (
        subprocess.run(
            [ADHEX, "run", "saved/job.json", "--out", "again", "--threads", "1"],
            capture_output=True,
        ).returncode
        != 0
    ):
        faults.append(
            f"save() wrote only {sorted(os.listdir('saved'))}, and that job.json does not run"
        )
verdict(faults, "the result's job runs again")
