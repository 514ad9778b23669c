# plugs-9: losing one of two machines on Slurm threw away the saved step

**Found** by a model that tested the clients and connectors.

**How it showed.** A gradient had saved step 245,632 when one machine was lost. `run` started a new cluster on the other, from an archive that had no step yet.

**Cause.** A step is archived once a period, and the old cluster is given up without parking the job.

**Fix.** Once fewer than two machines are up, the last save is archived at once, since no later one can come. That serves the command and Python alike.

**Test.** `ArchivedGradient.ItsSavedStepIsArchivedOnceOneMachineIsLeft`, and `slurm/last_machine_drops_its_saved_step`.

**Cost.** One more write.

**Left.** The old cluster lasts about 20 s more, and does not wait for a write that takes longer.
