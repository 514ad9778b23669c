"""A job with an array in memory goes through `cluster.submit`. Its `result.job` must give the
same digest, and so must the `job.json` of `result.save`, whose folder has "inputs from memory".
The control uses `cluster.run`."""

import json
import os
import subprocess
from pathlib import Path

import adhex
import numpy as np
from cases.fits.common import main, pace, sheet
from cases.lab.common import CONTROL


def findings(cluster):
    shape = (24, 16, 1)
    job = sheet(
        shape,
        0.25,
        {"sigma_l": 0.3 + 0.001 * np.indices(shape)[0], "sigma_t": 0.12},
        [pace(1, 1)],
        20,
    )
    result = cluster.run(job) if CONTROL else cluster.submit(job).result()
    try:
        yield cluster.run(result.job).digest == result.digest, "result.job runs"
    except adhex.BadInputError as error:
        yield False, f"result.job is refused: {error}"
    result.save("saved")
    words = [os.environ["ADHEX"], "run", "saved/job.json", "--out", "again", "--threads", "1"]
    code = subprocess.run(words, capture_output=True).returncode
    same = (
        code == 0 and json.loads(Path("again/result.json").read_text())["digest"] == result.digest
    )
    yield same, f"save wrote {sorted(os.listdir('saved'))}, and that job.json exits with {code}"


main(findings)
