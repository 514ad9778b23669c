"""A map and an ECG of one ectopic beat, whose site the fit must find. The ECG begins 10 ms before
the beat, as one that is cut by eye does. The fit must not pay for that delay with a false scar. In
the control, the beat begins at the first sample."""

import numpy as np
from cases.clinic.kit import CONTROL, pace, sheet, some
from cases.fits.common import main


def findings(cluster):
    tissue, dice = sheet(61, 61, duration=120.0, trace_interval=1.0), np.random.default_rng(0)
    tissue.keys["signals"] = {
        "positions": [[x, y, 10] for x in (0, 10, 20, 30) for y in (0, 15, 30)]
    }
    scale = np.where(tissue.within([18, 18, 0], 5), 0.4, 1.2)
    focus = pace(8, 8, 0, start=0 if CONTROL else 10)
    true = cluster.run(tissue.truth([{"stimulus": [focus]}], scale))
    beat = {
        "observed": tissue.rows(some(tissue.mask, 300, dice), true.activation(0) - 45, 0.5, dice),
        "observed_signals": dice.normal(true.signals(0), 0.05 * true.signals(0).std()),
        "signal_weight": (0.5 / 0.05) ** 2,
    }
    fit = cluster.run(tissue.fit([beat], {"scale": [0.2, 2]}, iterations=100))
    found = tissue.scale_of(fit)
    false = (found < 0.6) & ~tissue.within([18, 18, 0], 7)
    seen = f"{false.sum()} healthy cells have under half their conductivity"
    if false.any():
        seen += f", down to {found[false].min():.2f} for 1.2"
        seen += f", at trust {np.median(fit['trust'][false]):.2f}"
    yield (
        false.sum() < 10,
        f"{seen}; the site starts at {fit.sources(0)[0]['start']:.1f} ms: {fit.info['verdict']!r}",
    )


main(findings)
