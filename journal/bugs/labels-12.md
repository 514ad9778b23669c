# labels-12: the mesh commands failed untidily

**Found** by a model that tested the clients, as a lead, and shown by the model that fixed it.

**How it showed.** `to-grid --electrodes file.npz:a` exited with 1, and a `to-mesh` that failed left a cut-off file.

**Cause.** The array's name was copied as a file's, and the output was written in place.

**Fix.** The name is split by the engine's reader, and the files are renamed once all are whole.

**Test.** `test_electrodes_keep_their_member` and `test_a_mesh_that_cannot_be_written_leaves_no_file` in `tests/python/test_mesh_reading.py`.
