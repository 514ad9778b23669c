# mends-3: verify passes a rough gradient

**Found** by a model working as a tester.

**How it showed.** `verify` tests one direction, so it can pass a plug-in's gradient that a jump puts 30% off. The fix that passes right gradients near a fit made this a little likelier.

**Cause.** Where a jump matters, the gradient scatters by tens of percent from one field to the next. A single difference then agrees with it to 1% now and then, by chance.

**Fix.** Five differences, with steps from 0.2% to 1%, must all agree. They scatter too on a rough loss, and on a smooth one they don't. With the case's model, `verify` now fails at all of 304 conductivities from 0.25 to 0.40.

**Test.** `test_one_difference_that_agrees_by_chance_is_not_enough`, and `gradients/verify_passes_a_rough_gradient`.

**Cost.** Eight more forward runs for a model with a jump that passes, and up to sixteen near a fit.

**Left.** The differences share one direction. A second was not built: it would have to be saved with its slope, and could agree by chance as well.
