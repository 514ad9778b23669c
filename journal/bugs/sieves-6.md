# sieves-6: a fit that is paced in a corner can lose its trust

**Open.** **Found** by a model working as a tester.

**How it showed.** A uniform sheet had no trusted cell, where 0.6.0 trusted 72 to 91%.

**Cause.** `Site::has_left_window`, which came with the fix of [truth-15](truth-15.md), has no slack.

**Case.** `sites/site_in_a_corner_loses_the_trust`.
