# axes-4: one receiver called `Inf` dropped all names

**Found** by a model that tested the fixes of pixels and readers.

**How it showed.** With an unnamed index `Sep, Ant, Lat, Inf`, the traces went to the wrong receivers.

**Cause.** A first column counted as names only if no cell read as a number.

**Fix.** It does if any cell is no number.

**Test.** The quick case `a_site_called_inf_drops_all_names`.
