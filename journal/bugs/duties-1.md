# duties-1, duties-3: a machine that was off during a rollback undid it, or forked for good

**Found** by a model that tested the operator's tools.

**Seen.** A cluster of one machine is upgraded, gets a second, goes back to 0.2.0 without it, and is upgraded again. When the second started, the jobs since the rollback vanished (duties-1).
Of three keepers, one that had missed a rollback stayed apart if another had been forgotten since (duties-3).

**Cause.** Any line of the same life seemed to have all that a lone keeper of 0.2.0 had saved, as in [orders-3](orders-3.md). And 0.2.0's leap overruled only a dead line, and only with two voters.

**Fix.** That of orders-3, whose generation now outlasts an order. And a line that does not serve gives way once one of its keepers has made the leap with the very disk of its seat, which shows that the leap came later.

**Tests.** `Lines.ASecondMachineThatMissedOne...`, and the cases `returning_machine_undoes_a_rollback` and `keeper_that_missed_a_rollback_still_forks`.

**Cost.** None known.

**Left**, by reading. These are reported as forks: two keepers of three that miss a rollback, and one that misses a start of 0.2.0 with no `restore`.
