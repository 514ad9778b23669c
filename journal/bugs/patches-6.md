# patches-6: true stimulus in a slow patch is called weak

**Found** by a model working as a tester.

**How it showed.** A barely sufficient stimulus in a small slow patch is called too weak, as in notebooks-4.

**Cause, fix and cost.** As for [notebooks-4](notebooks-4.md).

**Test.** `sites/true_stimulus_in_a_slow_patch_is_called_weak`, which is in the quick set.
