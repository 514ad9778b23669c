"""A fit finds an ECG's gain of 20. A gradient job goes on from it with the same ECG, and adds or
drops the beat's recorded times. It must use that gain. The control keeps the fit's beat as it
is."""

import sys

import adhex
from cases.clinic.kit import CONTROL, pace, sheet


def finding(cluster):
    tissue, holds, texts = sheet(41, 41, duration=70.0, trace_interval=1.0), True, []
    tissue.keys["signals"] = {"positions": [[0, 0, 10], [20, 20, 10], [0, 20, 10]]}
    beat = {"stimulus": [pace(5, 5, 0, pinned=True)]}
    truth = cluster.run(tissue.truth([beat], 0.9))
    ecg = beat | {"observed_signals": 20 * truth.signals(0)}
    both = ecg | {"observed": truth.activation()}
    for name, first, second in ("added", ecg, both), ("dropped", both, ecg):
        job = tissue.fit([first], {"scale": [0.15, 2]}, iterations=10)
        fit = cluster.run(job)
        job = job.replace(kind="gradient", fit={"continue_from": fit})
        scored = cluster.run(job.replace(beat=[first if CONTROL else second]))
        before, after = fit.info["beats"][0], scored.info["beats"][0]
        holds &= abs(after["signal_gain"] / before["signal_gain"] - 1) < 1e-6
        said = [note.split(", so ")[-1] for note in scored.info["notes"] if "none of" in note]
        texts.append(
            f"with times {name}, the gain goes from {before['signal_gain']:.1f} to "
            f"{after['signal_gain']:.1f}, and the residual from {before['signal_rms']:.3f} to "
            f"{after['signal_rms']:.3f}; notes: {said}"
        )
    return holds, "; ".join(texts)


with adhex.Cluster(threads=2) as started:
    held, text = finding(started)
print(f"notebooks-9 {'holds' if held else 'FAILS'}: {text}")
sys.exit(0 if held else 1)
