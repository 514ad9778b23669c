# starts-4: weights of next to nothing spoiled a fit that weights of 0 did not

**Found** by a model that tested plain use, as a lead.

**How it showed.** With 92% of a map at a weight of 1e-9, uniform tissue came out at 0.90 to 1.18 of the truth, and the verdict failed. At 0 it was within 1%.

**Cause.** Such points counted in full as neighbours in the screening, in its estimate of the noise, in the smoothing between electrodes, and in the verdict's evenness.

**Fix.** A fit takes a weight under 2e-6 of the heaviest as 0. The ten heaviest don't count for that.

**Test.** `test_a_weight_of_next_to_nothing_is_as_none`.

**Cost and what is left.** One more pass over a weighted recording. Many points that are light but above that limit can still fail the verdict, unless their noise is as large as their weight says.
