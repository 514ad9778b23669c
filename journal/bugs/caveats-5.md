# caveats-5: a weak patch of a stimulus region made a false scar, and the fit said "Converged"

**Found** by a model working as a tester.

**How it showed.** One region had three patches. For the sake of the smallest, the fit lowered 27% of uniform tissue by over 20%, and most of that was trusted.

**Cause.** Only a beat with several stimuli was checked, and a region counted as one, by its earliest front.

**Fix.** The trial of [caveats-16](caveats-16.md) compares each cell near a stimulus with itself. It thus sees any one patch fail, and a lone stimulus too. The verdict names the stimulus, and nothing has any trust.

**Test.** `test_tissue_that_was_lowered_for_a_weak_stimulus_is_named_and_has_no_trust`, and `fits/weak_patch_of_a_region_passes`.

**Cost.** As for caveats-16.

**Left.** The search still guards a region's front as one, so a step may put out a single patch.
