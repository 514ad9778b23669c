# flakes-1: a run warned of its archive because another had overtaken it

**Found** by a test that failed once under load. A model traced it by reading.

**How it showed.** `test_several_runs_at_once` saw a warning that a pack could not be renamed.

**Cause.** A writer removes the objects that its entry has passed, and so also a slower writer's drafts.

**Fix.** If a write fails, and the listing then shows a new entry of another writer that is as far, the write begins again. It reads that entry back, and relies on it.

**Test.** `Archives.ADraftThatARunAheadRemovesIsNoFailure`. The failure under load was not seen again, so this cause is inferred.

**Cost.** None.
