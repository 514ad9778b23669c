# files-8: a cut-off mesh was used, or crashed

**Found by** a model that reviewed the readers.

**How it showed.** Of 24 cuts, 8 gave a case and 13 crashed.

**Cause.** VTK's inner readers report only to the output window, some not at all.

**Fix.** `_mesh_vtk.py` checks the length that a file declares, and has a child process read it first. Any message or crash refuses it. Text must end its last line, also openCARP's.

**Test.** `test_a_cut_off_mesh_gives_the_clean_case_or_is_refused` in `tests/python/test_mesh_reading.py`; the case `meshes/cut_off_mesh`.

**Cost.** A mesh is read twice, and a process is started.

**Left.** A legacy `.vtk` that is cut exactly between two sections is a valid file.
