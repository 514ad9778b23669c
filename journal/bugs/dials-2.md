# dials-2: the function of a fit to times and durations was not its misfit

**Found** by a model working as a tester.

**How it showed.** A fit of `scale` and `tau_close` had a misfit of 7.70 at its guess, and `value_and_grad` gave 59.15. A job that repeated the fit with `continue_from` was off too.

**Cause.** The fix of [desks-1](desks-1.md) capped `repolarisation_weight` while a fit was settled, which neither of those is. The cap also replaced a stated weight, and the verdict took it for a ratio of noises.

**Fix.** The cap has become a default, which the keys alone decide (`lower_default_repolarisation_weights`). It is 0.1 if a beat has activation times, `fit.parameters` names both a field of conduction and another, and there are no regions. It holds for a fit, its function and any job with `continue_from`.
A stated weight stays. `Repolarisation::is_lowered` keeps the default out of the verdict's allowance for `fit.noise`.

**Test.** `test_a_fit_and_its_function_weigh_durations_alike`, and `python/function_is_not_the_misfit_of_durations`.

**Cost.** Whether a cell's parameter quickens the front is found only while a fit is prepared. So `tau_in` now counts as "another": beside `scale` it gets 0.1, and beside `tau_close` 1.

**Left.** A stated weight near 1 can still make slow tissue, as in 0.4.0. The manual says so.
