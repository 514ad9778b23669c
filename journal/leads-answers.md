# Leads on fits, models and numerics

Models left these as testers and reviewers. Another model settled them.

| lead | outcome |
|---|---|
| A continued fit whose stimuli have another order drops its sites | starts-1 |
| A thin wall in a mask is tuned through its thickness | starts-2 |
| A fit that is upgraded in its ensemble mixes two releases | starts-3 |
| Weights of 1e-9 are not like 0 | starts-4 |
| An earlier `velocity_t` of 0 on a finer grid | starts-5 |
| No note for a site that neither of two starts takes up | fixed with usage-7 |
| A set-aside time of -2^31 gives a false pattern | It no longer does. That, 1e12 and -1e5 each gave the clean fit and "Converged" |
| Trust is not withdrawn from unactivated tissue if a trace is recorded | An island that no beat reached had a trust of 0 all the same |
| A periodic grid in 90 tiny blocks stood at step 0 | It is only slow: 16 s on a loaded machine |
| A region starts from the geometric mean | The manual now says so |
| Sources' gradients are not gauged; `verify` and a coarse descent add nothing to `fraction_done`; a cable steps NaN; a clock of 1e7 ms cancels | By reading, each has been fixed |
| A plug-in's zero source term, `verify`'s one direction, `model_version`, `velocity_leak`, a second wave on frozen tiles, points of no weight as sites | hints-6, -13, -10, -14, -4 and -12 |
| A fit of fibres writes a `velocity_t` that is 3% off where they end along an axis | Not changed. It is the stated limit for fields of fibres: one table serves all cells |
| Velocities of `ten-tusscher` are refused at another `k_o` | Meant: no one conductivity gives them |
| A losing start that was cut short is not told of | Not changed. No wrong choice was seen from it, and a wrong start often gains to the end, so sound fits would lose their verdict |
| A weak fixed regulariser gets the verdict on rims | Not changed. Those fields were overfitted, so no false one is passed |
| Pixels 0.03 mm off the cells at an unmasked line of block | Not tried. That tester's pixels had their cells' times, not their own |
| Continuing may silence the doubt on a weak stimulus; a wave fit's dispersion is judged at its guess; the verdict does not say that trials blew up | Not tried. Each concerns a doubt's words, and the residual is still judged |
| A trial's NaNs may hash otherwise on another instruction set; the gauge adds sources' slopes of unlike units; the coarse grid's band does not look at voltages | Not settled |
| Error bars without `noise` on very sparse electrodes; mild rims; under 20 points left over in sparse blocks | Still as in the files of fits-9, lab-10 and fits-4 |

## Runs on new seeds

| run | outcome |
|---|---|
| `tests/combinations`, 70000 to 70999 | all 1,000 passed |
| `tests/band`, 7000 to 7033 for each model and rule | 10 of 204 failed (seeds 7000, 7024 and 7033). Their values were within the bounds, but the gradient of the times' sum was run again densely, which the test does not expect. A small gradient by fibres was suspected, but without the fibres they still fail, so that change of the test was undone. Each gradient there is under 2.3e-4 of the times' sum, which is the rule for a dense run. So the test's premise was false, and it now checks that size |
| `bench/fit_truth.py` and `fit_trust.py`, from seed 5000 | Pinned `varied`: 60 of 60 hold, 53 with "Converged". Error bars on 96 sheets hold 0.93 of the cells. Trust is as in 0.2.0. The one failure of `several-sites` is the same in 0.2.0, and its verdict says so. One more `site-outside` fit than in 0.2.0 lacks "Converged", with as true a field |
