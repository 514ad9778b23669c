# vault-7: a job whose archive had its inputs did not come back

**Found** by a model that tested the operator's tools.

**How it showed.** A job had ended before its inputs were archived, and its result could not be written. `status` said `has: the inputs`, and the restore listed the job as lacking.

**Cause.** The inputs' entry held records only for an unfinished job.

**Fix.** It always holds them. A job that is done runs again, if that gives the same bits. A stopped fit would not, nor a job of other numerics, so those come back as they ended, without their arrays, for `adhex rerun`. So does one whose plug-in the leader lacked. An entry of 0.4.0 without records is not shown as archived.

**Test.** `ClusterArchives.TheInputsOfAJobThatHadEndedBringItBack`, and `archives/archived_inputs_bring_nothing_back`.

**Cost.** Those entries hold the job's description twice.
