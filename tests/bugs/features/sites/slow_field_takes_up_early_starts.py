"""Three leads record a beat from two given sites, and begin 4 ms before it. The guess is the true
field, and the starts are given as 0, within the 5 ms that signals.md asks for. The fit must keep
the field. In the control, the starts are given rightly."""

import sys

import adhex
import numpy as np
from cases.caveats.kit import first_words
from cases.clinic.kit import CONTROL, pace, sheet


def beat(start):
    return {"stimulus": [pace(5, 5, 0, start=start), pace(16, 14, 0, start=start)]}


def finding(cluster):
    tissue, holds, texts = sheet(41, 41, duration=90.0, trace_interval=1.0), True, []
    tissue.keys["signals"] = {"positions": [[0, 0, 10], [20, 20, 10], [0, 20, 10]]}
    clean = cluster.run(tissue.truth([beat(4)])).signals(0)
    for seed in range(3):
        seen = {"observed_signals": np.random.default_rng(seed).normal(clean, 0.05 * clean.std())}
        fit = cluster.run(tissue.fit([beat(4 if CONTROL else 0) | seen], {"scale": [0.15, 2]}))
        error = np.median(tissue.scale_of(fit)) - 1
        holds &= abs(error) < 0.1
        starts = [round(source["start"], 1) for source in fit.sources(0)]
        texts.append(
            f"{error:+.0%} at trust {np.median(fit['trust']):.2f}, with starts of {starts} ms: "
            f"{first_words(fit)}"
        )
    return holds, "; ".join(texts)


with adhex.Cluster(threads=2) as started:
    held, text = finding(started)
print(f"notebooks-1 {'holds' if held else 'FAILS'}: {text}")
sys.exit(0 if held else 1)
