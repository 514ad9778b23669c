# notebooks-4: true stimulus in a slow basin loses all trust

**Found** by a model working as a tester.

**How it showed.** A barely sufficient stimulus in a true slow basin is called too weak, and the fit loses its trust. The check that finds false scars at weak sites caused this.

**Cause.** The check judged by the field, in which a true basin and a false one look alike.

**Fix.** That of [pulls-3](pulls-3.md). The recordings rule the stronger stimulus out.

**Test.** `test_a_true_stimulus_that_suffices_only_for_its_basin_passes`, and `sites/true_stimulus_in_a_slow_basin_loses_all_trust`.

**Cost.** As for pulls-3.
