# witness-4: a new leader's first answers waited for no witness

**Found** as a lead by a model that read the fix of [witness-1](witness-1.md). It was shown on simulated hosts, not on real nodes.

**Cause.** The keeper tells the zones by its node's last view. A leader publishes its first view only after its first transaction, and a call that had waited for it is confirmed by that same transaction. After a restart there was no view yet, so no witness was asked. A node that had been cut off could likewise go by a view from before the second zone came up.

**Fix.** The recorder counts nothing as saved until this leader's first view has reached the keeper.

**Test.** `Faults.ANewLeaderCountsNothingAsSavedUntilTheRecordsKnowTheZones`.

**Cost.** A new leader's notices of jobs come with its second update, not its first.

**The lead's other half** breaks no promise, by reading. A leader in the smaller zone asks for no witness. But it writes through its own member, which syncs one batch of entries before it applies the next, and each change is followed by a confirming write. So that member has the change on disk, and any majority has a member in another zone.
