# admin-11: a `restore` that exited with 0 was undone

**Found** by a model working as a tester. It is what [duties-6](duties-6.md) had left.

**How it showed.** A keeper was cut off just as its `restore` founded. The command exited with 0. A power cut then cost that keeper its disk, and a job that the restore had forgotten was `done` again.

**Cause.** The command waited until all who *answered* knew of the new records, which is true if nobody answers. The other keepers had only noted the order, and may pass that once its disk is gone.

**Fix.** An order is confirmed by the rule that lets its records save: `unaware_keepers` is empty (`Obedience::confirm`). If the keepers stay silent for 15 s, the command exits with 1. It says that the records are replaced on this node only, and what would undo that. This holds for `accept-loss` too.

**Not chosen.** Waiting for a second voter. A cluster may have no second machine, and only a leader's view could say so. If the disk goes between the two moments, the keepers wait for the operator, and serve no old records.

**Tests.** `Lines.NorIsItConfirmedUntilThen`. `Lines.KeepersWaitForANodeThatIsCutOffAsItRestores` had demanded such a confirmation on its way, and now demands the error. Four long cases that cut the keeper off in the same way now take either exit code, and judge what follows as before.

**Cost.** None while the keepers answer.
