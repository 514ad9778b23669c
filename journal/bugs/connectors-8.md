# connectors-8: the name of an h5py dataset or an xarray was not heard

**Found** by a model working as a tester, in 0.6.0.

**How it showed.** `file["ecg_500Hz"]` passed, though `"a.h5:ecg_500Hz"` was refused. A member `lat_frames` passed too.

**Cause.** Python took only a level and a voltage from the name, and "frames" was no hint.

**Fix.** Python hands the name to the engine, which weighs it as a file's. Its own rule for voltages is deleted, and "frames" is a hint like the others.

**Test.** `test_an_arrays_own_name_is_heard` in `tests/signals/test_described_keys.py`, and the case `name_of_an_h5py_dataset_is_not_heard`. `test_a_name_counts_in_any_spelling_and_within_the_file` now expects a refusal where it expected a doubt.

**Cost.** An xarray named `ecg_uV` needs its unit stated or described. Accepting the doubt `units` no longer does.
