# values-9: the files of `adhex inputs` gave another job

**Found** by a model that tested the clients' answers.

**How it showed.** With the written recording in the saved job, the loss was 3.55 for 0.

**Cause.** Traces were written for each step, while the keys kept `trace_interval`. Its kin: electrodes with no time were left out, which renumbered the rest and changed which are held out; and an image was written on the cells, which brings back the staircase of fits-3.

**Fix.** Traces are written at their interval. Rows with no time keep their places. A fit's pixels are written as the electrodes that it used.

**Test.** The quick case `written_inputs_stretch_a_recording`.

**Cost and what is left.** Pixels as electrodes have another held-out draw.
