# mends-3: verify passes a rough gradient

**Found** by a model working as a tester. It is open.

**How it showed.** `verify` tests one direction, so it can pass a plug-in's gradient that a jump puts 30% off. The fix that passes right gradients near a fit made this a little likelier.

**Test.** `mends/verify_passes_a_rough_gradient`, which is expected to fail.
