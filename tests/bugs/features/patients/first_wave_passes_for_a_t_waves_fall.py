"""At 170 beats a minute, a low first wave goes on from where the last T wave ends.

It must be part of the written beat, or --onset be asked for. The control gives that option.
"""

from cases.strips.kit import CONTROL, ecg_strips, judge

trial, strip = ecg_strips.made("fast", 518, [])
given = ["--onset", (strip.onsets[5] + 16) / 1000] if CONTROL else []
judge("strips-1", strip, trial.beat.width, *given)
