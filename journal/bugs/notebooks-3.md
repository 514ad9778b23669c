# notebooks-3: late capture hides a true scar

**Found** by a model working as a tester. It is open.

**How it showed.** A fit can put fast tissue in a true scar, so that a barely sufficient stimulus fires late there, and say "Converged".

**Test.** `notebooks/late_capture_hides_a_true_scar`, which is expected to fail.
