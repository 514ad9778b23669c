"""Electrodes that enter only through a common average reference lend trust to false tissue.

Trigger: 2 x 2 electrodes, 2 mm above a scarred sheet. One lead is recorded: an electrode less the
mean of all four. Right: one lead can't place a change under four electrodes, so a fit that says
"Converged" trusts hardly any false cell. The control records the same electrode with no reference.
"""

import numpy as np
from cases.truth import kit

dice, names = np.random.default_rng(2), ["e0", "e1", "e2", "e3"]
chosen = names[dice.choice(4, 1, replace=False)[0]]
lead = chosen if kit.CONTROL else {name: (name == chosen) - 1 / 4 for name in names}
with kit.cluster() as cluster:
    signals = {"positions": kit.electrodes(2, 2, 2), "names": names, "leads": [lead]}
    wrong, words = kit.judge(*kit.fit_scarred_sheet(cluster, dice, signals, signal_offset=0))
kit.end("truth-12", wrong > 0.05, words)
