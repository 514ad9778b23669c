# sieves-2: a drained zone's small disk refused jobs that fit

**Found** by a model working as a tester.

**How it showed.** After its only node was drained, a small zone still limited what `submit` took.

**Cause.** The fix of [ledgers-2](ledgers-2.md) counted every zone with a member. The store counts those that take copies.

**Fix.** Room is counted by zone only while two zones have a node that is not draining.

**Test.** That of [sieves-1](sieves-1.md), and `disks/drained_zone_refuses_a_job_that_fits`.

**Cost.** None. A first fix also left out zones that were down, and caused [pegs-1](pegs-1.md).
