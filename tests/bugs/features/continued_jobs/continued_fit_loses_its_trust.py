"""A finished fit of regions is continued, to add error bars. It has the same data and the same
field, so it must have about the trust and the intervals of a fit that asked for them at once.
The control continues a fit of one iteration."""

import numpy as np
from cases.fits.common import electrodes, fit, main, pace, sheet
from cases.lab.common import CONTROL


def findings(cluster):
    shape, h = (36, 36, 1), 0.3
    x, y, _ = h * np.indices(shape)
    labels = (x > 5.3) + 2 * (y > 5.3)
    sigma = np.choose(labels, [0.3, 0.15, 0.24, 0.33])
    job = sheet(
        shape, h, {"sigma_l": sigma, "sigma_t": sigma}, [pace(1.5, 1.5, pinned=True)], 50, 0.0625
    )
    times = cluster.run(job).activation(0)

    def width(result):
        return float(np.mean(result["sigma_l_high"] / result["sigma_l_low"] - 1))

    for seed in 0, 1, 2:
        rows = electrodes(times, h, 200, 0.5, seed)
        plain = fit(
            job,
            [rows],
            {"sigma_l": 0.25, "sigma_t": 0.25},
            regions=labels,
            noise=0.5,
            bounds={"scale": [0.2, 1.6]},
        )
        at_once = cluster.run(plain.replace(fit={"error_bars": True}))
        first = cluster.run(plain.replace(fit={"iterations": 1})) if CONTROL else at_once
        again = cluster.run(plain.replace(fit={"error_bars": True, "continue_from": first}))
        verdict = again.info["verdict"]
        holds = again["trust"].mean() > 0.8 * at_once["trust"].mean() and width(
            again
        ) < 1.5 * width(at_once)
        yield (
            holds and "still gaining" not in verdict,
            (
                f"trust {at_once['trust'].mean():.2f} becomes {again['trust'].mean():.2f}, and "
                f"intervals of "
                f"{width(at_once):.0%} become {width(again):.0%}: {verdict!r}"
            ),
        )


main(findings)
