"""The fibres of a small ventricle are fitted to one beat's map. A front shows only its angle to the
fibre, which leaves a cone of directions open in each cell. So under 3% of the cells may be over 30
degrees off with a trust above 0.9. The control has four beats, and must be trusted."""

import adhex
import numpy as np
from cases.caveats.kit import CONTROL, first_words
from cases.fits.common import main, noisy, scored

H = 0.8
X, Y, Z = np.indices((30, 30, 24)) * H - np.reshape([11.6, 11.6, 18.4], (3, 1, 1, 1))
DEPTH = (np.sqrt((X**2 + Y**2) / 11.5**2 + Z**2 / 18**2) - 0.84) / 0.16


def helix(angle):
    """Fibres that turn from -angle to angle through the wall."""
    fibres = np.stack([-Y, X, np.hypot(X, Y) * np.tan(angle * DEPTH.clip(-1, 1)) + 0.01], -1)
    return fibres / np.linalg.norm(fibres, axis=-1, keepdims=True)


def findings(cluster):
    random, places = np.random.default_rng(1), H * np.argwhere(abs(DEPTH) < 0.5)
    pulse, beats = {"radius": 3, "duration": 2, "amplitude": 0.5}, range(4 if CONTROL else 1)
    job = adhex.Job(
        {
            "kind": "forward",
            "grid": {"mask": abs(DEPTH) < 1, "spacing": H},
            "time": {"duration": 90},
            "tissue": {"sigma_l": 0.8, "sigma_t": 0.3, "fibres": helix(1)},
            "beat": [{"stimulus": [pulse | {"center": random.choice(places)}]} for _ in beats],
        }
    )
    truth = cluster.run(job)
    job = scored(job, [noisy(truth.activation(beat), 0.5, beat) for beat in beats], "fit")
    result = cluster.run(job.replace(tissue={"fibres": helix(0.6)}, fit={"parameters": ["fibres"]}))
    cells = np.isfinite(truth.activation(0))
    before, after = (
        np.degrees(np.arccos(abs(np.sum(fibres * helix(1), -1)).clip(0, 1)))[cells]
        for fibres in (helix(0.6), result["fibres"])
    )
    trust = result["trust"][cells]
    false = np.mean((after > 30) & (trust > 0.9))
    yield (
        false < 0.03 and (not CONTROL or np.median(trust) > 0.5),
        f"{false:.1%} of the cells are over 30 degrees off with trust above 0.9; the median trust "
        "is "
        f"{np.median(trust):.2f}, and the median error {np.median(after):.1f} degrees, after "
        f"{np.median(before):.1f} in the guess: {first_words(result)}",
    )


main(findings)
