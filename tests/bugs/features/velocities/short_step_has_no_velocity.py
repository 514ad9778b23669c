"""`aliev-panfilov` carries a front of 0.6 m/s at a spacing of 0.1 mm, so a job that gives that
velocity must run. The control has a spacing of 0.25 mm, and so a longer step."""

import adhex
from cases.fits.common import main
from cases.lab.common import CONTROL


def findings(cluster):
    h = 0.25 if CONTROL else 0.1
    count = round(60 / h)
    edge = {"lo": [0, 0, 0], "hi": [6, 0, 0], "duration": 4, "amplitude": 0.5}
    for tissue in {"sigma_l": 3.34, "sigma_t": 3.34}, {"velocity_l": 0.6, "velocity_t": 0.6}:
        job = {
            "kind": "forward",
            "grid": {"shape": [count, 1, 1], "spacing": h},
            "time": {"duration": 110},
        }
        job |= {
            "model": {"name": "aliev-panfilov"},
            "tissue": tissue,
            "beat": [{"stimulus": [edge]}],
        }
        try:
            times = cluster.run(adhex.Job(job)).activation(0)[:, 0, 0]
        except adhex.BadInputError as error:
            yield False, f"{tissue} is refused: {error}"
            continue
        speed = 12 / (times[round(45 / h)] - times[round(33 / h)])
        yield abs(speed / 0.6 - 1) < 0.01, f"{tissue} gives {speed:.3f} m/s"


main(findings)
