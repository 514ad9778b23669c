"""`adhex.heart --spacing 0.96` writes a job for a heart of human size, which is run as it is, but
for a shorter duration.

It must run. The control has a spacing of 1 mm."""

import os
import subprocess

import numpy as np
from cases.patient import kit

with kit.scratch():
    kit.save_stack(
        "labels.nii.gz", kit.ellipsoids(radius=22, length=55, wall=7), np.arange(-66, 12, 2.0), 2.0
    )
    code, said = kit.command(
        "heart",
        "labels.nii.gz",
        "--wall",
        2,
        "--lv",
        3,
        "--rv",
        1,
        "--spacing",
        1 if kit.CONTROL else 0.96,
        "--out",
        "case",
    )
    assert code == 0, said
    kit.edit("case/job.toml", "case/job.toml", duration=12.0)
    done = subprocess.run(
        [os.environ["ADHEX"], "run", "case/job.toml", "--threads", "2", "--out", "sinus"],
        capture_output=True,
        text=True,
    )
    assert not done.returncode or "blew up" in done.stderr, done.stderr
    kit.verdict(
        "patient-11", done.returncode, f"exit {done.returncode}: {done.stderr.splitlines()[-1]}"
    )
