# labels-16: `adhex inputs` wrote no receivers

**Found** by a model that tested the clients, as a lead, and shown by the model that fixed it.

**How it showed.** `Result.save` said that it gives their file, and it did not.

**Cause.** They are in the job's record, and not among its arrays.

**Fix.** They are written as `receivers_N.csv`.

**Test.** The quick case `written_inputs_stretch_a_recording`, which now uses that file too.
