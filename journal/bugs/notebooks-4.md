# notebooks-4: true stimulus in a slow basin loses all trust

**Found** by a model working as a tester. It is open.

**How it showed.** A barely sufficient stimulus in a true slow basin is called too weak, and the fit loses its trust. The check that finds false scars at weak sites caused this.

**Test.** `notebooks/true_stimulus_in_a_slow_basin_loses_all_trust`, which is expected to fail.
