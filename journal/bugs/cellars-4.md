# cellars-4: large fit outlasts the notice

**Found** by a model working as a tester. It is open.

**How it showed.** With packs of 2 MiB or more, a hanging bucket delays a fit's preview past a notice of 30 s.

**Test.** `cellars/large_fit_outlasts_the_notice`, which is expected to fail.
