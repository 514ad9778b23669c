"""An ECG begins exactly with its stimulus, whose keys the fit is given exactly. The sheet has a
scar or a fast patch, or the one lead is noisy. The verdict must not fail for the site's start, and
did not before a site could start ahead of the run. In the control the sheet is uniform, and there
are twelve leads."""

import numpy as np
from cases.clinic.kit import CONTROL, ECG, pace, sheet
from cases.fits.common import log_error, main

SCENES = {  # the patch's centre, radius and scale; the leads, their noise and its seed
    "a scar and 12 leads": ((12, 12, 0), 4, 0.3, "12-lead", 0.15, 1),
    "a fast patch and 12 leads": ((6, 7, 0), 5, 2, "12-lead", 0.05, 0),
    "one noisy lead": ((0, 0, 0), 0, 1, ["V2"], 0.3, 6),
}


def findings(cluster):
    for name, (centre, radius, scale, leads, noise, seed) in SCENES.items():
        tissue = sheet(41, 41, duration=80, trace_interval=1.0)
        tissue.keys["signals"] = ECG if CONTROL else ECG | {"leads": leads}
        tissue.keys["accept"] = ["coarse-grid", "units"]
        true = np.where(tissue.within(centre, radius), 1 if CONTROL else scale, 1.0)
        beat = {"stimulus": [pace(6, 7, 0)]}
        clean = cluster.run(tissue.truth([beat], true)).signals()
        beat["observed_signals"] = np.random.default_rng(seed).normal(clean, noise * clean.std())
        fit = cluster.run(tissue.fit([beat], {"scale": [0.2, 3]}, iterations=200))
        found, said = tissue.scale_of(fit), fit.info["verdict"]
        yield (
            "as early as it may" not in said,
            f"with {name} the site starts at {fit.sources(0)[0]['start']:.2f} ms, the median scale "
            f"is {np.median(found):.2f} and the error {log_error(found, true):.2f}: {said[:70]}",
        )


main(findings)
