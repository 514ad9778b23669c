"""Behind a steep low-pass that the job does not state, a fit says "Converged" and trusts a wrong
speed.

Trigger: the ECGs of `bench/fit_rivals.py steep` for two seeds. 8126 has a sinc of 20 Hz. 6020 has a
causal elliptic filter of order 8 at 25 Hz, and a run that ends at the recorded complex's peak.
Right: neither fit both says "Converged" and has a median conductivity that is over 20% off with
trust. An ECG gives at most 0.5, so a cell counts as trusted above 0.25, as in that script. The
control has no filter."""

import numpy as np
from cases.truth import kit
from scipy import ndimage, signal


def conductivity(dice, cells):
    x, y = 0.6 * np.indices((cells, cells))
    (
        dice.uniform(),
        dice.normal(size=x.shape),
        dice.uniform(),
    )  # That script also draws other kinds of tissue.
    side, scar = 0.6 * (cells - 1), np.ones(x.shape)
    for centre in dice.uniform(0.15, 0.85, (dice.integers(1, 3), 2)) * side:
        inside = np.hypot(x - centre[0], y - centre[1]) < dice.uniform(0.12, 0.22) * side
        scar[inside] = dice.uniform(0.25, 0.5)
    dice.uniform(size=4)
    return 0.6 * (scar if dice.choice([False, False, False, True]) else np.ones(x.shape))[..., None]


def filtered(dice, rows):
    hertz, order = int(dice.choice([20, 25, 30, 35, 40, 45])), int(dice.integers(3, 9))
    strip, is_sinc = (
        np.pad(rows, [(0, 0), (200, 200)], "edge"),
        (dice.integers(3), dice.integers(5))[1] == 3,
    )
    if kit.CONTROL:
        return rows
    if is_sinc:
        return ndimage.convolve1d(
            strip, signal.firwin(2 * (order * 500 // hertz) + 1, hertz, fs=1000)
        )[:, 200:-200]
    return signal.sosfilt(signal.ellip(order, 0.2, 50, hertz, fs=1000, output="sos"), strip)[
        :, 200:-200
    ]


fails, seen = False, []
with kit.cluster() as cluster:
    for seed in 8126, 6020:
        dice = np.random.default_rng(seed)
        cells, angle = int(dice.integers(26, 36)), dice.uniform(0, np.pi)
        sigma, centre = conductivity(dice, cells), dice.uniform(2, 0.6 * cells - 2.6, 2)
        signals = {
            "positions": dice.uniform([-30, -30, 15], [50, 50, 40], (dice.integers(6, 13), 3))
        }
        paced = kit.site(*centre, start=int(dice.choice([0, 5])), pinned=bool(dice.random() < 0.3))
        tissue = {
            "sigma_l": sigma,
            "sigma_t": sigma / 2,
            "fibres": [np.cos(angle), np.sin(angle), 0],
        }
        job = kit.forward(
            sigma.shape,
            0.6,
            tissue,
            [paced],
            120,
            signals=signals,
            time={"trace_interval": 1},
            accept=["all"],
        )
        truth = cluster.run(job)
        noise = dice.choice([0.005, 0.015, 0.03, 0.03]) * abs(truth.signals()).max()
        rows, guess = dice.normal(filtered(dice, truth.signals()), noise), dice.uniform(0.75, 1.3)
        job = job.replace(time={"duration": round(1.3 * np.nanmax(truth.activation()) + 10)})
        clock = {"signal_offset": 0} if dice.random() < 0.3 else {}
        result = cluster.run(
            kit.fit_to_signals(job, rows, {"sigma_l": 0.6 * guess, "sigma_t": 0.3 * guess}, **clock)
        )
        (wrong, words), median = (
            kit.judge(result, sigma, 0.25),
            np.median(result["sigma_l"] / sigma),
        )
        fails |= wrong > 0.05 and abs(median - 1) > 0.2
        seen.append(
            f"seed {seed} has {median:.2f} of the true conductivity, "
            f"{words[: words.index(':') + 12]}"
        )
kit.end("truth-16", fails, "; ".join(seen))
