# Long steps and abrupt gates

**Found** by a model that had not written the [narrower band](../band-width.md). None of 678 random jobs passed its bound, but for a gradient of 1e-100 that came out as 0. One had drifted 23 times as far as the laws allow, though.
It had coarse cells and a step near the stability limit. The band's own seeds had kept the step under a fifth of an upstroke.

**How it showed.** Among 600 cables and sheets of that kind, far from a fit, at least 30 passed the bound with no rerun, by up to 53 times. There were two causes.

- **A tile wakes one or two periods after the voltage beside it has passed the floor.** With a step as long as an upstroke, the front has then come several cells nearer. The drift was up to 70 times the law's.
- **A gate that switches within a step** makes the gradient depend on where in that step the front comes. That multiplies any difference of the times, the voltage's rounding too.
  With `gate_width = 1e-4` and otherwise default cells, a cable's gradient was 5.9 bounds off in the usual band, and 13,000 with `tau_close = 30`. In 0.3.0, which does not round, those cables were within 0.005.

| the gate's abruptness | the worst of those cables, in bounds |
|---|---|
| 0.008, the default | 0.004 |
| 0.5 | 0.05 |
| 3 | 0.41 |
| 15 | 20 |

**Fix.** The law has a term for that lag, and is used only for steps up to half an upstroke. Beyond that, the drift was still up to four times its figure.
Cells keep the declared band above an abruptness of 0.1, and don't sleep above 1. The Larchmont run's edges are as they were. With the lag and the gate's limits, the worst 149 of the 600 were within 0.12 of the bound.

After the fix, 349 new seeds of that kind were within 0.094 of the bound. The same model found nothing in 601 runs of 170 to 600 ms with walls, rings, scars and late stimuli, whose worst was at 0.014,
nor in 36 fits against dense forward jobs of their fields.

**Test.** `test_a_long_step_or_an_abrupt_gate_keeps_the_bound` in `tests/band/test_steady.py`.
