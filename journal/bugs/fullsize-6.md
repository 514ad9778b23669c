# fullsize-6: at full size, tissue round some sites is false and trusted

**Open.** **Found** by a model, in [the planted fit at full size](../fit-at-full-size.md), stopped after its three coarse passes.

**How it showed.** In every eighth plane, 277 cells were trusted at over 1.5 times their true conductivity. Those that we looked at had a trust of 0.999, and lay 1.1 to 1.7 mm from three of the 24 sites. Their fitted times were 0.6 to 1.1 ms after the recorded ones.
The verdict failed for four patches, of which the worst was 1.6 mm from a site. Such patches also send the default fit on to exact gradients. An eighth of the size, with three sites, has none.

**Cause.** Not traced. We guess that the passes start those sites late, and make up for it with fast tissue round them. 0.6.0 moved these starts by up to 0.7 ms. We did not run the build before the work on speed at this size, so that work may have a part in it. Nor do we know whether the exact gradients mend it.

**Case.** There is none yet. Try a slab of a few million cells with a dozen sites.
