# known-7: a setback dropped an epoch from `effort`

**Found** by a model that went through the known limits.

**Seen.** After `records restore`, a job of 24,000 steps reported 14,000.

**Cause.** The interruption that a setback or an upgrade records named no epoch, so it matched neither the save nor the survivors' counts.

**Fix.** `JobTable::end_epoch` sets the epoch itself, so no caller can leave it out.

**Test.** `Setbacks.TheEpochThatASetbackEndsIsNamed`. **Cost.** None.
