# numerics-9: a cell that lingers multiplies the rounding

**Found** by a model that had not written the estimate for [dense reruns](../dense-reruns.md). It read that paths are followed only for gaps, scars and coarse cells, and asked what else can nearly fail.

**How it showed.** A whole, even sheet was paced ever closer to its threshold of capture, as a search by bisection does. None of these was run again.

| above the threshold by | the front began after | error against the dense run, in bounds |
|---|---|---|
| 3% | 7 to 9 ms | up to 2.2 in a gradient with 0.3 ms of noise |
| 0.3% | 15 ms | up to 16 there |
| 1e-5 | 27 ms | up to 1.8 in a gradient far from a fit, and 0.13 in the map |
| about 1e-8 | 44 to 63 ms | up to 1,400,000 in that gradient, and 55,000 in a forward job's map |

A forward job whose front only just passed a scar was off by 20,000 bounds. Its map was within 0.26 while the longest wait was under 80 ms.

**Cause.** The cells under such a stimulus are balanced near an unstable voltage. Any difference doubles in about 5.3 upstrokes. They have no earlier neighbour, so no path shows their wait, and forward jobs had no test at all.

**Fix.** The band's rule counts how long each tile lingers: it has no crossing, and its highest voltage under the threshold is off rest but grows more slowly than a front's foot.
At a stimulus, the estimate of a gradient's error doubles for each 4.5 upstrokes of that. After 60 upstrokes there, or 170 elsewhere, the beat runs densely. It needs no stage and no exchange.

| what lost | why |
|---|---|
| the map's first time, or its histogram | a second site hides a weak one |
| one limit for all tiles | a front waited 27 ms at a scar that was 10% from block, with no harm |
| multiplying the whole estimate | the slopes' errors do not grow like the times', and three random hearts with cotangents were rerun needlessly |
| doubling in 3.5 upstrokes | one still was, which has a scar beside its stimulus |

**A second hole.** A beat counted as having slept only if it had left out a cell. But a short run on a small grid keeps all tiles awake, and still rounds its voltage. Two such beats whose cotangents nearly cancelled were off by 88 bounds. Every beat that did not run densely now counts.

**Test.** `tests/band/test_lingering.py`.

**Cost.** The real ventricles at 0.5 mm still run once: forward with scars of 0.15 and 0.03, and a gradient far from a fit with the first. A cell that rests safely beside a block for over 50 ms, until the front comes round, reruns its beat needlessly.
The constants are from Mitchell-Schaeffer's cells in sheets.
