"""A job in m/s is fitted, and then predicts a plane front with a shorter time step. That front must
have the fitted `velocity_l` to 1%, as it has on another spacing. The control keeps the step."""

import adhex
import numpy as np
from cases.caveats.kit import CONTROL
from cases.fits.common import fit, main, noisy, pace


def findings(cluster):
    job = adhex.Job(
        {
            "kind": "forward",
            "grid": {"shape": [40, 40, 1], "spacing": 0.5},
            "time": {"duration": 80},
            "tissue": {"velocity_l": 0.5, "velocity_t": 0.3},
            "beat": [{"stimulus": [pace(2, 2, radius=2)]}],
        }
    )
    seen = noisy(cluster.run(job).activation(0), 0.1)
    job = fit(job, [seen], {"velocity_l": 0.45, "velocity_t": 0.27}, bounds={"scale": [0.3, 1.4]})
    found = cluster.run(job)
    edge = {"lo": [0, 0, 0], "hi": [1, 20, 0], "duration": 2, "amplitude": 0.5}
    again = job.replace(
        kind="forward",
        time={} if CONTROL else {"dt": 0.01},
        beat=[job.keys["beat"][0], {"stimulus": [edge]}],
        fit={"continue_from": found},
    )
    result = cluster.run(again)
    speed = 0.5 / np.diff(result.activation(1)[10:30], axis=0).mean()
    fitted = found["velocity_l"][10:30].mean()
    moved = np.nanmax(np.abs(result.activation(0) - found.activation(0)))
    yield (
        abs(speed / fitted - 1) < 0.01,
        f"the front runs at {speed:.4f} m/s for a fitted {fitted:.4f}, and the fit's own beat "
        "moves by "
        f"up to {moved:.2f} ms, at a noise of 0.1",
    )


main(findings)
