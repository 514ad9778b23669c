# rungs-4: a stated weight of durations digs a trusted false scar

**Found** by a model working as a tester.

**How it shows.** With a `repolarisation_weight` of 4, from the ratio of the noises, 4 to 10% of a uniform sheet is falsely slow and trusted.

**Cause.** That of [desks-1](desks-1.md), whose fix lowers only the default. A first fix also capped a stated weight, which changed what users had asked for, and caused [dials-2](dials-2.md).

**Fix.** Conduction is fitted without the durations: see [fits of repolarisation](../fits-of-repolarisation.md).

**Test.** `test_short_durations_make_no_slow_tissue`, and `fits/advised_weight_digs_a_false_scar`.
