# passes-1: a crash between the two passes of a JAX function threw away its saved forward pass

**Found** by a model working as a tester.

**How it showed.** A paused gradient had saved step 3,840 of 4,000. One of its nodes was killed, and the backward pass came half a second later. A new job ran from step 0.

**Cause.** `JobTable::resume` took cotangents only from a job that was paused at that moment, and an epoch's end clears that. So does a change of leader.

**Fix.** Any unfinished job that still wants its cotangents takes them. Its next epoch begins with them, or its driver gets them when it pauses.
That frees the first cotangents, which an epoch may still be loading. Such an epoch ends once if it finds an input lost.

Two more paths led to the same loss:

- A fault while the caller fetched the maps made it discard the job. It now waits for the next pause, up to three times.
- Any job between two epochs counted as waiting for memory, which cut every paused job's grace from 20 s to 0.75 s. Only a queued job does now, or one that really waits for memory.

**Test.** `Cotangents.*` in `tests/unit/node`, `Pause.TheCotangentsMayComeWhileTheFirstOnesAreStillToBeLoaded`, `test_a_fault_while_the_maps_are_fetched_costs_no_second_job`, and `saves/fault_in_a_pause_drops_the_save`.

**Cost.** None.
