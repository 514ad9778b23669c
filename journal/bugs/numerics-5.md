# numerics-5: plain jobs passed their bound against the dense run

**Found** by a model, in a review of the numerics.

**How it showed.** Gradients of strips whose map was fitted to its noise were up to 3e-12 from the dense run's. With unreached points, which raise the residual and have no derivative, up to 1e-9.

**Cause.** Sleeping moves a time by about its last bit. The guard against that judged by the residual, with a measured constant. But what counts is the gradient's own size, which may be small by chance.

**Fix.** After the reverse pass, each differentiated array's relative error is estimated as

    k = 2^-53 (sum of latest^2 + 4 sum of |cotangent * time|) / 2 / sum of |parameter * gradient|

The first sum is over the beats with recordings, where `latest` is the latest activation time. If `k` is over the job's bound, all beats run again densely, as a second evaluation with saves of its own. `--reference` decides likewise, in its own loops. The guard by the residual stays, since it covers the loss, and saves a reverse pass.

`k` is an estimate and no proof. On 14 random hearts with recordings the error was at most 0.35 `k`. On 25 jobs with cotangents, wherever it was over 1e-14, it was at most 0.25 `k`. A first factor of 16 for cotangents ran sound jobs twice for nothing.

The rerun replaces the map too. So a job that paused ends with a map whose last bits may differ from those of the one that it handed out; its final result has the same bits as if it had not paused. Keeping the first map would need a second copy in each save of the rerun.

**Test.** `tests/band/test_bound.py`, `Band.ASmallGradientIsComputedAgainDenselyThoughNodesCrash`, `Pause.AGradientThatIsComputedAgainDenselyPausesOnceAndOutlivesACrash`, and the case `sleeping_passes_its_bound`. Four older tests expected small gradients to sleep.

**Cost.** Such a gradient takes a sleeping run and a dense one. The Larchmont stand-in has no rerun.
