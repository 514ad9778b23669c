"""A plane front along the fibres fixes `sigma_l`, scar and all, and says nothing of `sigma_t`.
The report must not call `sigma_l` "only the guess" where `trust_sigma_l` is high. The control
fits `sigma_l` alone."""

import re
from pathlib import Path

import numpy as np
from cases.fits.common import fit, log_error, main, noisy, sheet
from cases.lab.common import CONTROL


def findings(cluster):
    shape, h = (64, 32, 1), 0.25
    sigma = np.where(abs(h * np.indices(shape)[0] - 9) < 2, 0.12, 0.3)
    edge = {"lo": [0, 0, 0], "hi": [1, 8, 0], "duration": 2, "amplitude": 0.5}
    job = sheet(shape, h, {"sigma_l": sigma, "sigma_t": 0.12}, [edge], 70)
    times = noisy(cluster.run(job).activation(0), 0.1)
    names = ["sigma_l"] if CONTROL else ["sigma_l", "sigma_t"]
    table = {"parameters": names, "bounds": {name: [0.03, 0.5] for name in names}}
    future = cluster.submit(fit(job, [times], {"sigma_l": 0.2, "sigma_t": 0.1}, **table))
    future.write("fit")
    result = future.result()
    trusted = np.mean(result["trust" if CONTROL else "trust_sigma_l"] >= 0.5)
    text = re.sub(r"<[^>]*>", " ", Path("fit/report.html").read_text())
    shown = int(re.search(r"sigma_l, S/m[^%]*?(\d+)%", text)[1]) / 100
    yield (
        shown > trusted - 0.1,
        (
            f"sigma_l is within {log_error(result['sigma_l'], sigma):.1%} of the truth, and its "
            f"own trust is 0.5 or more in "
            f"{trusted:.0%} of the tissue; the report gives its values for {shown:.0%}"
        ),
    )


main(findings)
