"""One of a fit's two beats has a stimulus that is too small to capture, at the guess and at the
truth. The fit gives the true conductivity, or is refused for that stimulus. In the control both
capture."""

import sys

import adhex
import numpy as np

SHAPE, TRUTH = (50, 42, 1), 0.19


def job(sigma, radii, **beat):
    beats = [
        beat
        | {"stimulus": [{"center": [1, 1, 0], "radius": radius, "duration": 2, "amplitude": 0.5}]}
        for radius in radii
    ]
    return {
        "kind": "forward",
        "grid": {"shape": SHAPE, "spacing": 0.25},
        "time": {"duration": 60},
        "tissue": {"sigma_l": sigma, "sigma_t": sigma},
        "beat": beats,
    }


with adhex.Cluster(threads=2) as cluster:
    observed = cluster.run(job(TRUTH, [1.4])).activation(0)
    fit = {"parameters": ["scale"], "bounds": {"scale": [0.4, 2]}, "regions": np.ones(SHAPE)}
    try:
        found = cluster.run(
            job(0.14, [1.4, 1.4 if "control" in sys.argv else 0.3], observed=observed)
            | {"kind": "fit", "fit": fit}
        )["sigma_l"].mean()
        holds, said = abs(found / TRUTH - 1) < 0.1, f"{found:.3f} S/m for {TRUTH}"
    except adhex.BadInputError as error:
        holds, said = any(word in str(error) for word in ("stimul", "captur")), f"refused: {error}"
print(f"weak_beat_blames_the_run {'holds' if holds else 'FAILS'}: {said}")
sys.exit(not holds)
