# patient-18: the tutorial's advice to add a catheter's map was refused

**Found** in 0.6.0 by a model that worked as a tester. `fit.toml` has `site_region`, which is for a beat with no recorded times.

**Cause.** The tutorial did not name that step.

**Fix.** It does now. Sites from times still take no region, and the tester saw 150 times give one site for five, so the tutorial says to check them.

**Tests.** Only the case `patients/catheter_map_is_refused`.
