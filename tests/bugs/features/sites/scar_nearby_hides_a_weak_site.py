"""The weak site of caveats-16, with a real scar whose edge is 2 mm from it. Either the verdict
names the weak site, or the healthy tissue at the site is right. The control has no scar."""

import sys

import adhex
import numpy as np
from cases.caveats.kit import CONTROL, first_words
from cases.fits.common import electrodes, fit, pace, sheet


def beat(place, amplitude):
    small = pace(*place, radius=0.6, amplitude=amplitude, pinned=True)
    return [{"stimulus": [pace(3, 3, radius=2, pinned=True), small]}]


def finding(cluster):
    x, y, _ = 0.4 * np.indices((48, 48, 1))
    guess, holds, texts = {"sigma_l": 0.15, "sigma_t": 0.15}, True, []
    for place, amplitude, count, noise in ((16, 16), 0.5, 100, 1), ((17.6, 6), 0.45, 300, 0.3):
        scar = (np.hypot(x - place[0] + 1, y - place[1] + 5) < 3) & (not CONTROL)
        sigma = np.where(scar, 0.1, 0.4)
        job = sheet(x.shape, 0.4, {"sigma_l": sigma, "sigma_t": sigma}, [], 90, dt=0.04)
        true = cluster.run(job.replace(beat=beat(place, 1.5))).activation()
        weak, seen = job.replace(beat=beat(place, amplitude)), electrodes(true, 0.4, count, noise)
        result = cluster.run(fit(weak, [seen], guess, bounds={"scale": [0.2, 3]}, iterations=150))
        near = np.hypot(x - place[0], y - place[1]) < 1
        field = np.mean((result["sigma_l"] / sigma)[near])
        named = "weak" in result.info["verdict"]
        holds &= named or field > 0.8
        texts.append(
            f"the site's tissue has {field:.2f} of its truth, the median trust is "
            f"{np.median(result['trust']):.2f}, and the site is {'' if named else 'not '}named: "
            f"{first_words(result)}"
        )
    return holds, "; ".join(texts)


with adhex.Cluster(threads=2) as started:
    held, text = finding(started)
print(f"notebooks-2 {'holds' if held else 'FAILS'}: {text}")
sys.exit(0 if held else 1)
