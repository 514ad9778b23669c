# outlines-1: a blocked current was mirrored

**Found** by a model working as a tester.

**How it showed.** A plain `g_kr` that was 0 in half of a flipped mask changed sides.

**Cause.** A parameter's zeros were taken for the tissue's outside, though a conductance may be 0.

**Fix.** Empty cells orient an array in two ways only. It lies within an image that must fill the tissue, or it traces the tissue's whole outline. A parameter whose sign allows 0, and `fit.regions`, are empty only where they are missing, as states are.

**Test.** `test_a_parameters_zeros_mirror_nothing`.

**Cost.** Such a job raises `orientation`.
