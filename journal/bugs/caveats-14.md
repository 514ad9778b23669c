# caveats-14: an equal map in Fortran order lost its fitted clock

**Found** by a model working as a tester.

**How it showed.** After `savemat` and `loadmat`, a continued gradient job had an offset of 0 for 2.95 ms.

**Cause.** A recording was known by the hash of its storage.

**Fix.** A fit records a hash of each recording's values and their places, in `inputs.recordings`. Values under 10,000 are rounded to single precision first. Larger ones are not, since two recordings on a clock of 1e12 ms would then be one. Results of 0.4.0 lack the key, and are still matched by their storage.

**Test.** `test_a_recording_keeps_its_clock_however_it_is_stored`.

**Cost.** A fit, and a job that continues one, reads each recording once more.

**Not done.** A recording with other values still gets an offset of 0 and a note. Fitting its clock by default would change the loss of jobs that follow the manual.
