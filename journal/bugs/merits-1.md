# merits-1: a vest of electrodes gave a wrong scar a trust of 0.92

**Found** by a model working as a tester.

**How it showed.** 252 far electrodes gave as wrong a scar as nine did, at a trust of 0.92 for 0.52. 0.4.0 has it, and the fix of [clinic-3](clinic-3.md) left it.

**Cause.** Each electrode counted as a share of a point, and the shares were added without limit.

**Fix.** Where more than nine lead fields of one width overlap, they count as nine.

**Test.** `test_many_far_electrodes_lend_no_more_trust_than_a_few`.

**Cost.** Dense arrays of far electrodes get less trust.
