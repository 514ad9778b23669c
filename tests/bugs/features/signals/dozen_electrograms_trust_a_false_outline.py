"""A dozen electrograms blur a scar, and the blurred cells are trusted.

Trigger: 3 x 4 unipolar electrodes, 2 mm above scarred sheets, with 1% of noise. Right: a fit that
says "Converged" trusts hardly any cell that is over 20% off. The control has no scar."""

import numpy as np
from cases.truth import kit

with kit.cluster() as cluster:
    signals = {"positions": kit.electrodes(3, 4, 2)}
    wrong, words = max(
        kit.judge(
            *kit.fit_scarred_sheet(
                cluster,
                np.random.default_rng(seed),
                signals,
                scarred=not kit.CONTROL,
                signal_offset=0,
            )
        )
        for seed in (3, 4)
    )
kit.end("truth-13", wrong > 0.05, words)
