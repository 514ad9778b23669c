"""Two pinned sites, 8.5 mm apart in a uniform slab, fire 5 ms after each other, with the manual's
stimulus and with a stronger one. The fitted field is right, so the verdict must not call a
stimulus too weak and take all trust. In the control the same site fires 1 ms later."""

import numpy as np
from cases.bindings.kit import CONTROL, sphere
from cases.fits.common import main

SLAB = {"grid": {"shape": [36, 36, 4], "spacing": 0.4}, "time": {"duration": 60}}
FIT = {
    "kind": "fit",
    "tissue": {"sigma_l": 0.4, "sigma_t": 0.4},
    "fit": {"parameters": ["scale"], "bounds": {"scale": [0.2, 2]}},
}


def findings(cluster):
    delay = 6 if CONTROL else 5
    for amplitude in (0.5, 0.7):
        keys = {"amplitude": amplitude, "pinned": True}
        sites = [sphere(2.8, 2.8, **keys), sphere(11.2, 4.2, start=delay, **keys)]
        truth = {"kind": "forward", "tissue": {"sigma_l": 0.32, "sigma_t": 0.32}}
        times = cluster.run(SLAB | truth | {"beat": [{"stimulus": sites}]}).activation(0)
        recorded = np.random.default_rng(0).normal(times, 0.2)
        found = cluster.run(SLAB | FIT | {"beat": [{"stimulus": sites, "observed": recorded}]})
        off = abs(found["sigma_l"] / 0.32 - 1).max()
        said = found.info["verdict"]
        yield (
            "too weak" not in said,
            f"with {amplitude} and {delay} ms the field is within {off:.0%}, at a trust of up to "
            f"{found['trust'].max():.2f}: {said.split('. ')[-1][:50]}",
        )


main(findings)
