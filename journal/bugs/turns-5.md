# turns-5: a filter for `squeue` kept the manual's script from requeueing

**Found** by a model that worked as a tester. The fix of [outside-10](outside-10.md) caused it, and no release had it.

**How it showed.** With `SQUEUE_PARTITION` set, a fit ended at its first time limit.

**Cause.** The script requeued only if `squeue` showed the job as running, and the filter hid it.

**Fix.** It asks `scontrol`, which has no such filters, and requeues unless that shows the job as ending.

**Test.** `test_the_manuals_script_requeues_only_itself_and_unless_cancelled`, and `slurm/a_squeue_filter_stops_the_requeue`.

**Cost.** None.
