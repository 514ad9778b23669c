# merits-2: sharper upstroke is a false wall (open)

**Found** by a model working as a tester.

**How it showed.** True walls are called false, and the fit loses its trust, if the real upstroke is sharper than the model's. The check for false walls caused this.

**Cause.** Any part of the lead that was missing beyond chance made a wall false. But no true wall's lead is quite the model's.

**Tried, and undone** since it caused [wagers-3](wagers-3.md). Most of it had to be missing (`driver/program_walls`). The residuals alone can't say that, since a field makes up for much of it. So the share in the residuals was added to that which a slow rim stands for, and the sum had to exceed a third. In 120 random sheets and the cases, with the rim measured in NumPy, the fits that the old check failed had:

| | in the residuals | with the rim's |
|---|---|---|
| windows | 0.09 to 1.09 | 0.36 or more, mostly over 0.5 |
| true walls, with a `tau_in` of 0.22 for 0.3 | 0.11 to 0.21 | 0.19 to 0.26 |
| the same with 0.18 | 0.21, 0.25 | 0.29, 0.45 |
| the ventricle of merits-5 | 0.21 to 0.24 | the same |

The fit with 0.45 had 15% of its cells over 20% off. In 80 more sheets, each with a scar, no window that the old rule finds was lost.

**Test.** `fits/sharper_upstroke_is_a_false_wall`, which is expected to fail.

**What to try.** Measure that share for each wall apart.

**Left.** With a dense map, the field follows a sharper upstroke with a slightly slow rim, and the check of [lab-10](lab-10.md) may fail it, as in 0.4.0.
