# records-4, recovery-2: `restore` deleted results

**Found** by two models, one testing the records and one testing recovery.

**Seen.** A fit ran during a backup, and then ended. After `restore` none of its result's files was left, so restoring the set-aside records could not bring it back.

**Cause.** Only unknown ids were protected. For a job that was live in the backup, the setback raised the fence, and all that it had written since became garbage.
For a job that had ended, everything but its outputs was garbage, whatever the epoch.

**Fix.** The record of the forgotten jobs keeps the highest skipped epoch, which older records imply. Of an earlier job, notices and reviews free only the items of a sweep up to that epoch,
until the job is removed. A notice about an ended job reaches no further than its last epoch, or the skipped one.

A forgotten job that had no arrays yet went unnoticed, so its inputs were freed after ten minutes. A restore now tells the leader which jobs the replaced copy had, and they count as forgotten until they are removed.

**Tests.** `Setbacks` in `tests/unit/node/setback_test.cpp`.

**Cost.** After a setback, each earlier job may keep one more fit's state or result until it is removed. Notices and that record have new fields.
