"""A heart from `adhex.heart`, with its fast layer, is fitted to 2,000 times of one beat. The truth
has the same fibres, sites and ratio, and is 15% slower everywhere. So the right `scale` is uniform,
and the fit finds it.

The verdict must not say that the field follows the fronts' direction, and the fit must keep some
trust. The control has no fast layer, in the truth or in the guess."""

import json
from pathlib import Path

import nibabel
import numpy as np
from cases.patient import kit

with kit.scratch():
    kit.small_patient()
    job = Path("case/job.toml").read_text()
    job = (job[: job.index("[signals]")] + job[job.index("[[beat]]") :]).replace(
        "trace_interval = 1.0\n", ""
    )
    Path("case/guess.toml").write_text(job)
    truth = "true"
    if kit.CONTROL:
        kit.edit("case/guess.toml", "case/guess.toml", velocity_l=0.65, velocity_t=0.4)
        kit.edit("case/guess.toml", "case/flat.toml", velocity_l=0.85 * 0.65, velocity_t=0.85 * 0.4)
        kit.adhex("run", "case/flat.toml", "--threads", 2, "--out", truth := "flat")
    times, random = np.load(f"{truth}/activation_0.npy"), np.random.default_rng(0)
    cells = random.permutation(np.argwhere(np.isfinite(times)))[:2000]
    places = nibabel.affines.apply_affine(nibabel.load("case/mask.nii.gz").affine, cells)
    kit.save_table(
        "case/points.csv",
        ["x", "y", "z", "lat"],
        [*places.T, random.normal(times[tuple(cells.T)], 0.2)],
    )
    job = (
        Path("case/guess.toml")
        .read_text()
        .replace('"forward"', '"fit"')
        .replace("radius", "pinned = true, radius")
    )
    job = job.replace("stimulus = [", 'observed = "points.csv"\nstimulus = [')
    Path("case/times.toml").write_text(
        job + '\n[fit]\nparameters = ["scale"]\nbounds = { scale = [0.4, 1.6] }\niterations = 30\n'
    )
    kit.adhex("run", "case/times.toml", "--threads", 2, "--out", "fit")
    tissue = np.isfinite(times)
    true = 0.85 * (
        0.65 if kit.CONTROL else nibabel.load("case/velocity_l.nii.gz").get_fdata()[tissue]
    )
    error = np.quantile(abs(np.load("fit/velocity_l.npy")[tissue] / true - 1), 0.95)
    assert error < 0.1, f"the fit is {error:.0%} off"
    said, trust = (
        json.loads(Path("fit/result.json").read_text())["verdict"],
        np.median(np.load("fit/trust.npy")[tissue]),
    )
    kit.verdict(
        "patient-7",
        "follows the direction" in said or trust < 0.25,
        f"95% of the speeds are within {error:.1%} of the truth; the median trust is {trust:.2f}; "
        f"{said[:170]}",
    )
