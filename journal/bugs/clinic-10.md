# clinic-10: an ECG's electrodes in m, cm or µm gave a false ECG

**Found** by a model, working as a tester.

**How it showed.** In cm it was 3.8 times too large, and correlated with the true one by 0.41.

**Cause.** No doubt looked at `signals.positions`.

**Fix.** `units` is raised if the limbs' electrodes of a twelve-lead ECG span less than the tissue, or if all electrodes are over 2 m from it.

**Test.** `test_an_ecgs_electrodes_in_other_units` in `tests/doubts/test_other_recordings.py`, and `files/ecg_electrodes_in_other_units`.

**Cost.** None.
