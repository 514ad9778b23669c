# tines-3: sound fits to an ECG were said to begin late

**Found** by a model working as a tester.

**How it showed.** With a scar, a fast patch or one noisy lead, a site's start drifted to -1 ms. The median scale fell from 0.93 to 0.83, and the verdict failed.

**Cause.** The fix of [manuals-7](manuals-7.md) let a start go below 0. An early start with slower tissue is nearly free in the misfit, and the regulariser prefers it.

**Fix.** That is undone. It harmed sound work, and cured only part of its bug.

**Test.** `signals/sound_ecg_of_a_scar_is_said_to_begin_late`.

**Cost.** manuals-7 was open again, until [a second search](../signal-offset.md) cured it.
