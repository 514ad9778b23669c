"""Three leads record a beat whose site and start the job gives rightly, in uniform tissue that is
slower than the guess. No fit may say "Converged" with a field that is 10% off. The control pins the
site, which also holds its start."""

import sys

import adhex
import numpy as np
from cases.caveats.kit import first_words
from cases.clinic.kit import CONTROL, pace, sheet


def finding(cluster):
    tissue, holds, texts = sheet(41, 41, duration=90.0, trace_interval=1.0), True, []
    tissue.keys["signals"] = {"positions": [[0, 0, 10], [20, 20, 10], [0, 20, 10]]}
    beat = {"stimulus": [pace(5, 5, 0)]}
    clean = cluster.run(tissue.truth([beat], 0.45)).signals(0)
    for seed in range(4):
        seen = {"observed_signals": np.random.default_rng(seed).normal(clean, 0.05 * clean.std())}
        fit = cluster.run(tissue.fit([beat | seen], {"scale": [0.15, 2]}, pinned=CONTROL))
        error = np.median(tissue.scale_of(fit)) / 0.45 - 1
        holds &= abs(error) < 0.1 or first_words(fit) != "Converged"
        start = sum(source["start"] for source in fit.info["beats"][0].get("sources", []))
        texts.append(
            f"{error:+.0%} at trust {np.median(fit['trust']):.2f}, with the start at "
            f"{start:.1f} ms: {first_words(fit)}"
        )
    return holds, "; ".join(texts)


with adhex.Cluster(threads=2) as started:
    held, text = finding(started)
print(f"pulls-5 {'holds' if held else 'FAILS'}: {text}")
sys.exit(0 if held else 1)
