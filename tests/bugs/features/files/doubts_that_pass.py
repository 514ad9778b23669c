"""Recordings that the manual's table of doubts names, in a fit with the default settings."""

import numpy as np
from cases.files.probe import PACE, Run, control, main, right_or_refused, sheet, with_beat


def findings():
    times = control(sheet(duration=70.0))["activation_0"]
    i, j, _ = np.indices(times.shape)
    fit = {"parameters": ["scale"], "bounds": {"scale": [0.2, 3]}, "iterations": 25}
    job = with_beat(sheet(duration=70.0, kind="fit", fit=fit), observed="m.npy")

    def error(run):
        return np.percentile(abs(run["sigma_l"] / 0.3 - 1), 90)

    for what, recorded, doubt in (
        ("a sound map", times + 40, "^$"),
        (
            "0 round the stimulus",
            np.where(np.hypot(i - 4, j - 4) < 18, 0, times + 40),
            "time-marks",
        ),
        ("times with the wrong sign", -times, "orientation"),
    ):
        np.save("m.npy", recorded)
        yield right_or_refused(f"{what}, relative error of sigma_l", Run(job), error, 0, 0.1, doubt)
    np.save("m.npy", np.round(times - times.min()))
    off = with_beat(job, stimulus=[{"center": [3, 1, 0], "radius": 1.5} | PACE])
    yield right_or_refused(
        "a sound map in whole ms from 0, with the site 2 mm off", Run(off), error, 0, 0.1, "^$"
    )


main("doubts_that_pass", findings())
