# tending-1: a lost input put NaNs into a result, and changed its predicted map

**Found** by a model working as a tester of 0.6.0.

**How it showed.** A fit of `sigma_t` handed on the `sigma_l` of the fit that it continued, and a piece of that input was lost. `result` exited with 0, with `saved: true` and no note. A quarter of `sigma_l.npy` was NaN, and the predicted map had other times.

**Cause.** The client took NaN for each lost piece of a field that is handed on, or that a velocity needs. Those arrays are outside the digest, and the predicted map was made from them.

**Fix.** An array that rests on a lost input is left out whole, and so is a predicted map that needs it. The result says so in a note and on the command's output, and has `saved: false`. A job that continues such a folder is asked for the field, as with a result of 0.3.0.

**Test.** `ResultFolder.AFieldThatIsHandedOnIsLeftOutIfAPartOfItIsLost`.

**Left.** `status` does not warn of a finished job's lost inputs, but for its mask.
