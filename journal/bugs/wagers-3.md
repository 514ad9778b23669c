# wagers-3: one false wall passed

**Found** by a model working as a tester.

**How it showed.** Where tissue went on beyond one edge of the electrodes, a region was fitted up to 26% too low, at a trust of 0.99, and "Converged".

**Cause.** The fix of [merits-2](merits-2.md) asked that a third of the lead be missing. But that share is taken over all walls, so true ones hid a false one.

**Fix.** That condition is undone, since a wrong answer is worse than a false alarm.

**Test.** `fits/one_false_wall_passes`, which is in the quick set.

**Cost.** merits-2 is open again.
