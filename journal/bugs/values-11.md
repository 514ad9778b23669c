# values-11: a cardiac gradient whose terms cancel misses its bounds

**Found** by a model that tested the clients' answers. **Half of it is open, and has no fix in doubles.**

**How it showed.** The loss was the time between two cells. A source's gradient of 2e-4 was 1.6e-12 from the dense run's, and 3e-12 from `--reference`. The delay between two beats that are nearly alike had a `grad_sigma_l` 9e-12 from the reference's.

**Cause.** The guard of numerics-5 did not gauge the sources' gradient. And these gradients are ill-conditioned: one, two or three last bits of `sigma_l` move the reference's own results by 5e-12 to 6e-12 for the delay, and by 9e-13 to 2e-11 for the source.

**Fix.** The guard gauges the sources too, so such a job runs again densely. With one block it has the dense job's bits. With two, the dense job is cut elsewhere, which moves this gradient by 1.6e-12.

**What is left.** The miss against the reference is no larger than what the inputs' own rounding causes. Removing it would take a forward pass with more bits, or one with the reference's order of operations, which would no longer be an independent check.

**Test.** `test_so_they_do_if_only_a_sources_gradient_is_small`. The case `cardiac_terms_cancel` still fails.

**Cost.** A gradient job whose unpinned sites are nearly right runs again densely.
