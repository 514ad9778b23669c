# slots-4: a result on two machines said `saved: false`

**Found** by a model that tested the fixes of stages-1 to -4.

**How it showed.** A job began on one machine, a second joined, and the job ended in its first epoch. 0.2.0 has it too.

**Cause.** The driver took the flag from its epoch's start.

**Fix.** The leader sets it, and so looks for the second copies of the result and its inputs first.

**Test.** `OneMachine.AResultIsSavedIfASecondHasJoinedInItsEpoch`, and the case `result_on_two_machines_says_unsaved`.
