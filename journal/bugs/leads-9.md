# leads-9: a copy whose name was never synced counted

**Found** by a model, following up other reviews' leads.

**How it showed.** A node was killed between a piece's rename and the sync of its folder. It restarted and confirmed the piece, which a power cut then took.

**Cause.** Whatever was listed at the start counted as synced.

**Fix.** The store syncs its folder before it lists it. If that fails or hangs, it lists and serves all the same, but confirms nothing until a sync has worked.

**Test.** `Copies.OneWhoseNameWasNeverSyncedIsConfirmedOnlyOnceItIs`, and the case `unsynced_name_counts_as_a_copy`. The simulator's kills now leave such names.

**Cost.** Two syncs at each start.
