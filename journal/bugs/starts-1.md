# starts-1: a continued fit lost its sites if the stimuli had another order

**Found** by a model that tested the fixes of sites and velocities, as a lead.

**How it showed.** A misfit of 0.005 became 0.66.

**Cause.** Sources were taken up by their numbers alone.

**Fix.** An earlier source goes to the stimulus that has its given `center`: in its own beat, or else in a beat with no other stimulus.

**Test.** `test_sites_follow_their_stimuli_into_another_order`.

**Left.** Found sites, and beats with several stimuli, are still known by the beat's number. A note names each site that is not taken up.
