# notebooks-3: late capture hides a true scar

**Found** by a model working as a tester.

**How it showed.** A fit can put fast tissue in a true scar, so that a barely sufficient stimulus fires late there, and say "Converged".

**Cause and fix.** As for [pulls-3](pulls-3.md). A search with that stimulus doubled finds far slower tissue there and fits no worse, so the verdict fails.

**Test.** `sites/late_capture_hides_a_true_scar`, which is in the quick set.

**Cost.** As for pulls-3.

**Left.** The search still ends in the false minimum, and the verdict may blame a stimulus that is the true one.
