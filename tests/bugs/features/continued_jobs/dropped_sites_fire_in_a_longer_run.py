"""A fit finds its sites in an ECG, and draws samples. A forward job then repeats its beat with a
longer run.

A site that a sample does not use must never fire, so the signals' band stays narrow after the
complex. The control repeats the beat with the fit's own duration, and looks at its last 10 ms."""

import json
from pathlib import Path

import numpy as np
from cases.patient import kit

with kit.scratch():
    kit.save_beat(kit.small_patient())
    kit.edit("case/fit.toml", "case/fit.toml", iterations=3, samples=8, duration=60.0)
    kit.adhex("run", "case/fit.toml", "--threads", 2, "--out", "case/fit")
    kit.edit(
        "case/fit.toml", "case/again.toml", kind='"forward"', duration=60.0 if kit.CONTROL else 90.0
    )
    with open("case/again.toml", "a") as job:
        job.write('continue_from = "fit"\n')
    kit.adhex("run", "case/again.toml", "--threads", 2, "--out", "again")
    samples = json.loads(Path("case/fit/result.json").read_text())["samples"]["list"]
    starts = np.array([one["sources"][3::6] for one in samples])
    assert (starts >= 60).any(), "every sample uses all sites"
    widths = (np.load("again/signals_0_high.npy") - np.load("again/signals_0_low.npy")).max(axis=0)
    size, quiet, late = abs(np.load("again/signals_0.npy")).max(), widths[45:50].max(), widths[50:]
    kit.verdict(
        "patient-6",
        late.max() > max(5 * quiet, 0.05 * size),
        f"the band is {quiet:.2f} mV wide at 45 ms and {late.max():.2f} mV at {50 + late.argmax()} "
        f"ms, beside a complex of {size:.1f} mV; "
        f"{(starts == 60).sum()} of the samples' {starts.size} sites start at 60 ms, the fit's "
        f"duration",
    )
