# A recording lends trust only where it sees

## The problem
Half of [the trust](trust.md) comes from nearness to recorded times. Signals and repolarisation were added by calling all tissue near, and traces by skipping the limit on regions. Each gave wrong tissue a trust of 0.98 or more.

## The rule
A fit's recordings are one list (`driver/recordings`). Each entry has points, a noise, and the phases that it shows: the front, the recovery or both. The probes' sizes, the nearness, the limit on regions and the error bars' noise all walk it.

| option for signals | verdict |
|---|---|
| the distance to an electrode | A given lead field has no position. Not built |
| one point for each electrode, spread by its lead field's slope | Nine distant electrodes would still make a small sheet near. Not built |
| **the same, counting for less the wider it is spread** | Chosen |

An electrode's reach (2 mm), the timing of a waveform (0.2 ms) and the coupling's two figures are first guesses. An electrode's worth was raised from 2 to 3 after the first tests.

## The measure
`bench/fit_earned_trust.py`, seeds 0 to 11. These are the cells that are off by a factor of 1.4, of those with a trust over 0.9, in fits that said "Converged".

| recorded | before | after |
|---|---|---|
| times | 83 of 3,974 | the same |
| times and a trace | 55 of 4,220 | 33 of 4,152 |
| traces | 0 of 1,434 | 0 of 26 |
| unipolar electrograms | 381 of 25,748 | 107 of 19,221 |
| bipolar | 412 of 23,620 | 124 of 18,514 |
| an ECG | 805 of 16,109 | none is trusted |
| times and an ECG | 438 of 25,933 | 34 of 4,393 |
| durations | 1,168 of 20,700 | 1 of 159 |
| times and durations | 1,431 of 44,099 | 42 of 2,577 |
| repolarisation times, for a conductivity | 1,048 of 11,752 | none is trusted |

Most fits with regions reached their 100 iterations instead. Among those, a kind had up to 18% wrong before, and has up to 4.3% now. One right fit of more regions than traces lost its "Converged".
Most tissue here equals the guess, so much of the trust that went was right only by that luck.

## What sound fits keep
No field changed, and no verdict.

| bench | fits | rightly trusted cells kept |
|---|---|---|
| `fit_truth.py`, `fit_trust.py` | 24, 30 | all |
| `fit_signals.py`, electrograms | 6 | 99% |
| `fit_durations.py`, maps | 5 | over 99% |
| `fit_durations.py --electrodes 300` | 2 | 4%; but 99% keep a trust over 0.55 |

The last row is the price of [clinic-9](bugs/clinic-9.md). Those points are a third as dense as the ones that missed a patch of 6 mm there.
