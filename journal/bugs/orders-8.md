# orders-8: an order on an older release's records forgot their generation

**Found** by a model, in the logs of `keepers/machine_undoes_a_rollback_after_an_order`. That case held, but only since the stale node left its line first, by 49 ms. No loss was seen.

**Cause.** A restart notes the generation that it takes over from an older release, and `has_all_saves_of` goes by that. An order copied the unmarked roster's 0. So the node with the only copy of a saved job began to give way to one that had missed a rollback.

**Fix.** An order notes it too.

**Test.** `Lines.AnOrderOnRecordsWithoutMarksNotesTheirGeneration`, which failed before. It checks the note, and not the race.

**Cost.** None.
