# nurses-3: one stuck write holds a queue

**Found** by a model working as a tester.

**How it showed.** On two machines, one write that hangs holds its job and its queue.

**Cause.** A disk refuses a file whose write has hung ([ledger-8](ledger-8.md)), and the job tried that name for ever. Only a new epoch gives the piece another name, and the leader ends one for a stuck node only if two other machines are up.

**Fix.** A write that failed for its name says so, and the driver ends the epoch.

**Test.** `TwoMachines.AWriteThatHangsHoldsNoResult`, and `sharing/one_stuck_write_holds_a_queue`.

**Cost.** The work since the last save. An input has no other name, so [copies-3](copies-3.md)'s cost stays.
