# hints-10: a result's `job.json` ran with another version of its plug-in

**Found by** a model that followed up other testers' leads.

**How it showed.** After the plug-in was changed and built again, the job gave another map, without a word.

**Cause.** `job.json` did not have the model's version.

**Fix.** `inputs.model_versions` has it, and another is refused. A `job.json` of 0.2.0 has none, and still runs.

**Test.** `test_a_settled_job_keeps_to_its_models_version` in `tests/python/test_one_meaning.py`; the case `models/settled_job_takes_another_plug_in`.
