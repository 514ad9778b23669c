# sheets-10: a beat whose sites are among another's lost them

**Found** by a model, working as a tester.

**How it showed.** Beats paced at A+B and at A+B+C were continued in the other order, pinned. The misfit was 0.44 after 0.0026.

**Cause.** A+B might be the first beat with a new stimulus, so it stayed there, and found its places taken.

**Fix.** Sources that are left over go to a beat that has just their stimuli.

**Test.** The quick case `a_beat_within_another_loses_its_sites`.

**Cost.** None.
