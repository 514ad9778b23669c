# bindings-3: functions said that a fit's `result.json` had changed

**Found** by a model working as a tester.

**How it showed.** A function of a job that continued from a fit's folder was refused, though nobody had touched it.

**Cause.** That file's hash also covered the kind and the stimuli of the job that read it, and a function changes those.

**Fix.** The hash covers only what the fit found. A stated hash of the older form is checked in that form, and then replaced.

**Test.** `test_a_fits_folder_has_one_hash_for_all_jobs`.

**Cost.** 0.4.0 refuses the `job.json` of a continued job that this release has settled.
