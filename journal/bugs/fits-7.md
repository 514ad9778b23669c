# fits-7: a continued fit dropped the fields that it did not fit again

**Found** by a model, in a review of the fits.

**How it showed.** A misfit of 0.01 became 3 to 8 before the first step.

**Cause.** Only the new unknowns were read, and `scale` read only `sigma_l`.

**Fix.** `job/earlier_fields` takes each other fitted field for which the job still has the earlier guess. Arrays are compared by the recorded hash, or by their values where one was in memory.
It refuses where it can't tell, where `scale` would lose a ratio, and where the earlier fit had itself only taken the field. That last one shows in the hashes of its inputs.

**Test.** The first two of `test_continuing.py`, and the case `continued_fit_drops_fields`.

**Cost.** Those refusals. A key of 0.2.0 gives its old fit if the files are the same, whatever pieces they now make; with arrays in memory the pieces must still agree.

**Left.** A result without keys, or a folder without `result.json`, does not say whether its ratio was fitted, so `scale` goes on from it as before. A continued `scale` outside narrower bounds is clipped to them.
