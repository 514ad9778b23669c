# porters-6: a paused node that was forgotten may stay out

**Found** by a model working as a tester.

**How it showed.** Two minutes after it woke, it was still `left`, in one of two runs, and in one of 0.4.0. It is open, and no fix has been tried.

**Cause.** By reading, a node can't tell a lapse from `cluster forget`, and asks to join only if its offer changes.

**Test.** `porters/forgotten_node_stays_out_after_a_pause`, which is racy. It has not run since a wait was added to it.
