"""Two large spikes lie 10 ms apart just before a complex, behind a low-pass.

The written beat must be the heart's, or the strip be refused. The control has no spikes.
"""

from dataclasses import replace

import numpy as np
from cases.strips.kit import CONTROL, ecg_strips, judge

trial, strip = ecg_strips.made("paced", 714, [])
if CONTROL:
    strip = ecg_strips.strip_of(np.random.default_rng(0), replace(trial, spikes=()))
judge("strips-2", strip, trial.beat.width)
