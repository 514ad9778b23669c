# After a wait at a scar, other bits passed for equal ones

**Found** by a model working as a tester, in release 0.6.0.

**How it showed.** A front waited for 16 to 20 ms at a scar of two cells. Its times differed in their last bits, so `verify` failed a sound job.

**Why.** The plateau keeps its coarse grain for about 24 ms, and only that grain lets differences die out. The check went by a crossing's lateness. But the tail waits at a scar too, so the deadline beyond it is set late.

**Fix.** The rule already looks for cells that linger under the threshold. If one fires after 30 upstrokes or more, the beat claims no equal bits, and is held to the estimates. Such a gradient may now run again densely.
[The band measures what it loses](../measured-band.md) has the design and its cost.

**Test.** `test_after_a_long_wait_at_a_scar_no_equal_bits_are_falsely_claimed` in `tests/band/test_steady.py`.
