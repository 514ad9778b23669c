# manuals-1: an ECG gave small tissue a high trust

**Found** by a model working as a tester.

**How it showed.** A twelve-lead ECG alone gave a sheet of 8 mm a trust of 0.86, and a third of its cells were trusted and off by a factor of 1.5. 0.4.0 has it, and the fixes of [clinic-3](clinic-3.md) and [merits-1](merits-1.md) left it.

**Cause.** An electrode counted as a patch's cells over those that it hears. A far one hears all cells alike, so in small tissue it counted as if it lay there.

**Fix.** That is multiplied by the share of the tissue that it does not hear (`Program::count_electrodes`). What it counts for a region is as before.

**Test.** `test_only_near_electrodes_place_a_patch_in_small_tissue`, and `signals/ecg_of_small_tissue_trusts_a_wrong_scar`.

**Cost.** A near electrode counts for a little less too. The fits to electrograms of `bench/fit_signals.py` keep their median trust of 0.98.

**Left.** Electrodes that are about as far away as the tissue is wide hear it unevenly, as chest leads do a ventricle. They still lend a little more than 0.5.

| nine electrodes over a sheet of 8 mm, at a height of | 1 mm | 5 mm | 20 mm | 90 mm |
|---|---|---|---|---|
| the highest trust, before | 0.94 | 0.92 | 0.92 | 0.92 |
| and now | 0.94 | 0.88 | 0.61 | 0.49 |
