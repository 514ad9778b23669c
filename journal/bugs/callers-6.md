# callers-6: `adhex inputs` could not write to an empty folder

**Found by** a model that tested the clients and connectors.

**How it showed.** `mkdir in; adhex inputs 1 --out in` downloaded everything, and then exited with 1: "cannot rename ... result.json".

**Cause.** A draft that fills an existing folder moved `result.json` last, and inputs have `keys.json` in its place.

**Fix.** Whoever publishes a draft names its last file.

**Test.** `test_a_cluster_gives_a_jobs_inputs_back[True]`; the case `files/inputs_into_an_empty_folder`.
