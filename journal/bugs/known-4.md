# known-4: a job that a restore brought back stood still

**Found** by a model that went through the known limits; [setbacks.md](../setbacks.md) had left it open.

**Seen.** A restore forgot a running job, and a second brought it back. It showed `running`, and saved no step.

**Cause.** A forgotten or removed job was fenced at the highest epoch there is, and nodes keep a fence for an hour.

**Fix.** The fence lies a million epochs above the last setback's, which is below the next setback's first. Ids after a setback also start at a random offset,
since two setbacks that know nothing of each other can have one number.

**Test.** `Setbacks.AJobThatWasForgottenOrRemovedIsFencedBelowTheNextSetback`. **Cost.** None.
