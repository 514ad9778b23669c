# numerics-10: noisy map runs twice

**Found** by a model working as a tester. It is open.

**How it showed.** A gradient of tissue with a mask, such as the ventricles, [runs again densely](docs/models.md#sleeping-tiles) if its residuals are a noise of about 0.3 ms. By formula, about 1 in 130 gradients of 500 million cells also runs twice, for a crossing at a step's very end. The results are right. Both estimates take the worst case, and no sharper ones have been shown to be sound.

**Test.** `numerics/noisy_map_runs_twice`, which is expected to fail.
