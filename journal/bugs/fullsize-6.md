# fullsize-6: at full size, tissue round some sites is false and trusted

**Open.** **Found** by a model, in [the planted fit at full size](../fit-at-full-size.md), stopped after its three coarse passes.

**How it showed.** In every eighth plane, 277 cells were trusted at over 1.5 times their true conductivity. Those that we looked at had a trust of 0.999, and lay 1.1 to 1.7 mm from three of the 24 sites. Their fitted times were 0.6 to 1.1 ms after the recorded ones.
The verdict failed for four patches, of which the worst was 1.6 mm from a site. Such patches also send the default fit on to exact gradients. An eighth of the size, with three sites, has none.

**Cause.** Every site truly starts at 0. The fit started them at 0.03 to 0.74 ms, with an offset of -0.27 ms. The three with false cells have 0.72, 0.74 and 0.54 ms, and that of the worst patch 0.56. So the passes trade a late start for fast tissue round the site. Why the starts drift late is not traced.
0.6.0 moved them as far. We did not run the build before the work on speed at this size, nor see whether the exact gradients mend it.

**Case.** There is none yet. A slab of 320 x 320 x 64 cells with 8 sites and 1,600 steps drifts alike, to an offset of -0.23 ms and a start of at least 0.54 ms, in four processor-minutes. But it converged, with no cell over 1.5 times the truth.
