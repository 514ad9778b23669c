# copies-2, tally-1, repair-2, repair-3: a result did not wait for machines that were only away

**Found** by a model that tested the fixes of copies. repair-2 and repair-3 were its leads, and are shown by the tests below alone. Another, which checked a record against the promises, found tally-1.

**How they showed.**

| bug | |
|---|---|
| copies-2 | The two machines with a gradient's mask were off for a minute. The job was released as `done`, could not be fetched, and said `saved: false` for good |
| tally-1 | If they came back within 30 s, their return released it as unsaved, before they had been asked |
| repair-2 | If a result's holders were silent for 3 s, and none was marked down, it was computed again |
| repair-3 | A result that waited for copies counted as holding its nodes' memory, which they had freed. The fix of copies-2 would have made that last |

**Cause.** "On no sound disk that answers" was taken for "on no disk" after 3 s, or after 30 s if a member was down. Both counted from the same moment, so the last member's return ended the wait.

**Fix.** The leader asks every member, as a download does. Only if all say that they have no copy is the piece lost, and only once that has held for 3 s with no change of the members. Otherwise a result waits 30 s for its own arrays, and for an input without end; its status says why.
A result that waits holds no nodes, and is not asked to move. One whose input is lost is still released with `saved: false`, since its arrays are right and may be all that the user needs.

**Test.** `AbsentInput.*`, `Endings.AResultWhoseHoldersAreOnlySilent...`, and the cases `result_does_not_wait_for_its_inputs` and `returning_holders_unsave_a_result`. Every simulated seed now checks the inputs of shown steps and of saved results too.

**Cost.** Such a result holds back its queue until the machines return or are forgotten.
