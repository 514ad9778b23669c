"""A continued fit to an ECG forgets the other sites that explain it, so its intervals shrink round
a wrong map.

Trigger: two sites, three far leads, no given stimulus, and samples. The fit reaches its limit of 30
iterations, and is continued, as the tutorial advises. The fit's own beat is then predicted. Right:
the samples still try the other sites, so the intervals hold the true times as the first fit's did.
The control is one fit of 60 iterations."""

import numpy as np
from cases.truth import kit

dice = np.random.default_rng(3)
sites = [
    kit.site(*dice.uniform(1.5, [19, 15]), start=start) for start in (3, 3 + dice.uniform(0, 6))
]
signals = {"positions": dice.uniform([-30, -30, 15], [50, 50, 40], (3, 3))}
job = kit.forward(
    (30, 24, 1), 0.7, kit.isotropic(0.6), sites, 50, signals=signals, time={"trace_interval": 1}
)
with kit.cluster() as cluster:
    truth = cluster.run(job)
    beat = {
        "observed_signals": dice.normal(truth.signals(), 0.03 * abs(truth.signals()).max()),
        "signal_offset": 0,
    }
    fit = job.replace(kind="fit", beat=[beat], fit=kit.FIT | {"samples": True, "iterations": 30})
    first = cluster.run(fit)
    second = cluster.run(
        fit.replace(fit={"iterations": 60} if kit.CONTROL else {"continue_from": first})
    )
    (before, first_words), (after, words) = (
        kit.coverage(
            cluster.run(job.replace(beat=[beat], fit={"continue_from": one})), truth.activation()
        )
        for one in (first, second)
    )
kit.end(
    "truth-5",
    after < min(0.75, before - 0.2),
    f"{words}. After the first 30 iterations, {first_words}",
)
