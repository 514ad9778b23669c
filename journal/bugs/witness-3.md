# witness-3: no warning while one of three zones was full

**Found** by a model that worked as a tester.

**How it showed.** The smallest zone filled up, and `status` had no warning. After the loss of another zone nothing was saved.

**Cause.** The warning asked whether the cluster could save now, and not whether it could after a loss.

**Fix.** With three zones or more, `status` asks for each zone whether the others could save: in two zones, or on two machines if only one would be up.

**Test.** `ZoneWarnings.AskWhetherTheOthersCouldSave`, and `disks/no_warning_beside_a_full_zone`.

**Cost.** None.

**Left.** A disk counts as having room until it is marked full, however large the next result is.
