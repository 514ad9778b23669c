# admin-3: after an input was described, no file matched a stored key

**Found** by a model that worked as a tester.

**How it showed.** The old file was refused for its title, and the described one as another job.

**Cause.** That of [admin-2](admin-2.md).

**Fix.** That of admin-2: the leader uses the same comparison.

**Test.** `test_a_clusters_fit_goes_on_and_its_keys_give_their_jobs`, and the case `described_fit_loses_its_key`.

**Cost.** None.
