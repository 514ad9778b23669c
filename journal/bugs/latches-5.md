# latches-5: a retired machine can stand in for a late keeper

**Open.** **Found** by a model working as a tester.

**How it showed.** A replaced machine booted with its folder while its successor was late and another keeper had an old disk. The cluster restarted at once, without a saved job.

**Cause.** Since the fix of [rolls-3](rolls-3.md), a folder that had ever had a seat filled every later seat of that name.

**Case.** `keepers/retired_machine_fills_a_late_keepers_seat`.
