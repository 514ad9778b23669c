"""The case of caveats-16, with the small site's amplitude at 0.6 and 0.8 instead of 0.5. Either the
field is right, or the verdict names a weak site. The control gives the true amplitude, 1.5."""

import sys

import adhex
import numpy as np
from cases.caveats.kit import CONTROL, first_words
from cases.fits.common import fit, noisy, pace, sheet


def beat(amplitude):
    small = pace(12, 10, radius=0.6, amplitude=amplitude, pinned=True)
    return [{"stimulus": [pace(3, 3, radius=2, pinned=True), small]}]


def finding(cluster):
    job = sheet((48, 48, 1), 0.4, {"sigma_l": 0.4, "sigma_t": 0.4}, [], 80, dt=0.04)
    true = cluster.run(job.replace(beat=beat(1.5))).activation()
    guess, holds, texts = {"sigma_l": 0.15, "sigma_t": 0.15}, True, []
    for amplitude in [1.5] if CONTROL else [0.6, 0.8]:
        weak = job.replace(beat=beat(amplitude))
        late = (cluster.run(weak).activation() - true)[35, 25, 0]
        result = cluster.run(fit(weak, [noisy(true, 0.5)], guess, bounds={"scale": [0.2, 3]}))
        field = result["sigma_l"] / 0.4
        false = np.mean((np.abs(field - 1) > 0.2) & (result["trust"] > 0.5))
        holds &= false < 0.01 or "weak" in result.info["verdict"]
        texts.append(
            f"at {amplitude} ({late:.1f} ms late in the true tissue), {false:.0%} is over 20% off "
            f"and trusted, down to {field.min():.2f} of the truth: {first_words(result)}"
        )
    return holds, "; ".join(texts)


with adhex.Cluster(threads=2) as started:
    held, text = finding(started)
print(f"pulls-3 {'holds' if held else 'FAILS'}: {text}")
sys.exit(0 if held else 1)
