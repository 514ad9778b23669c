# pulls-6: `pinned = true` did not hold a found front that enters from outside

**Found** by a model working as a tester. 0.4.0 has it, and the fix of [clinic-11](clinic-11.md) missed it.

**How it showed.** A pinned fit continued one that had found an entering front. The source moved by 1.9 mm, and its radius and speed changed.

**Cause.** The test of whether this is the earlier site compared its place at the edge with the earlier centre, 8 mm outside.

**Fix.** A site is also held if it lies where the earlier front entered. That is the test by which it goes on entering (`setup/sites/first_sources`).

**Test.** `test_a_found_front_that_enters_stays_once_it_is_pinned`, and `sites/pinned_entering_front_still_moves`.

**Cost.** None.
