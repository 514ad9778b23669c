# core-8: a very long gradient could not read its own save

**Found** by a model, that tested the core.

**How it showed.** A gradient of 10,000,000 rounds was refused after one crash, with "map size overflow". Before that, sound nodes were marked down.

**Cause.** A block saved its states' hashes as one map, and the decoder takes at most 2^21 entries. That failure counted as a refusal. The driver also walked the whole schedule several times on the event thread.

**Fix.** Every hash is kept, in two sorted vectors that are saved as bytes; the old map is still read. A piece that can't be decoded sends the job further back. Schedules of over 20,000 rounds are planned on the compute pool.

**Test.** `StateHashes.*`, `SavedSteps.APieceThatCannotBeDecodedIsComputedAgain`, `SavedSteps.ALongScheduleIsPlannedOffTheEventThread`, and the case `crash_refuses_a_long_job`.

**Cost.** A hash takes 12 bytes of memory in place of about 48. Each save still writes them all, and the footprint does not count them.

At first every schedule was planned on the pool. That put a wait for a thread into each recovery, and `FalseAlarm.CostsOnlyTheStall` went 0.2 s over its limit, probably only because the simulator drew other numbers.
