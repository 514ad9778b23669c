"""Release 0.5.0 runs a Python job with a key, whose electrodes are an array in memory.

After the upgrade, the job comes again with that key, but its electrodes are described as being in
cm, which puts them ten times as far away. It gets the first job's id and signals.
Right: the key is refused, as it is within one release. The control's first job is of this release.
ADHEX_OLD names the program of 0.5.0, beside whose folder its Python package lies.
"""

import os
import subprocess
import sys
from pathlib import Path

import adhex
import numpy as np
from cases.bridges.kit import ADHEX, CONTROL, end, scratch

OLD = Path(os.environ.get("ADHEX_OLD", "build-old/5d3235f6/build/bin/adhex")).absolute()
FIRST = Path(ADHEX) if CONTROL else OLD
SITE = {"center": [0, 0, 0], "radius": 1.5, "duration": 2, "amplitude": 0.5}
JOB = {
    "kind": "forward",
    "grid": {"shape": [32, 24, 1], "spacing": 0.25},
    "time": {"dt": 0.05, "steps": 600, "trace_interval": 1.0},
    "tissue": {"sigma_l": 0.3, "sigma_t": 0.12},
    "beat": [{"stimulus": [SITE]}],
}
PLACES = [[0.2, 0.1, 0.6], [0.6, 0.3, 0.6], [0.4, 0.5, 0.7]]
SUBMIT = f"""
import adhex, numpy
job = {JOB} | {{"signals": {{"positions": numpy.array({PLACES})}}}}
adhex.Cluster("lab/cluster.toml").submit(job, key="monday").result()
"""


def cluster(program, *words):
    words = [program, "cluster", *words, "--dir", "lab"]
    subprocess.run(words, check=True, capture_output=True, timeout=120)


with scratch():
    fault = ""
    try:
        cluster(FIRST, "up", "--threads", "1")
        package = {"PYTHONPATH": str(FIRST.parents[1] / "python")}
        subprocess.run([sys.executable, "-c", SUBMIT], env=os.environ | package, check=True)
        cluster(FIRST, "down")
        cluster(ADHEX, "up")
        job = JOB | {"signals": {"positions": {"data": np.array(PLACES), "unit": "cm"}}}
        with adhex.Cluster("lab/cluster.toml") as lab:
            true = np.abs(lab.run(job).signals(0)).max()
            try:
                future = lab.submit(job, key="monday")
            except adhex.BadInputError as error:
                assert "key" in str(error), error
            else:
                peak = np.abs(future.result().signals(0)).max()
                fault = f"the key gives job {future.id}, with a peak of {peak:.3g} for {true:.3g}"
    finally:
        cluster(ADHEX, "down")
end(10, fault, "the key is refused")
