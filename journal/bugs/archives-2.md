# archives-2: one damaged file lost a whole fit

- **Found by** a model, working as a tester. One wrong bit in each of a fit's ten files in turn lost all nine iterations three times.
- **Cause.** Each entry used the packs of the one before, so the two that are kept shared most files.
- **Options.** Going on from the last fields without the optimiser's pairs writes nothing more, but gives other bits. Writing each entry whole writes every pair once for each iteration that remembers it.
- **Fix.** An entry uses the packs of the last but one, which it replaces. So there are two chains that share nothing, and a pair is written twice.
- **A trap.** A rival may have passed the older entry and planned to remove its packs, and have been freed itself by the newer. The next listing would no longer show it. So a base that any listing shows as passed is forgotten for good.
- **Tests.** `archives/one_damaged_file_loses_a_fit`. `NoDamagedObjectIsUsed` now also requires that an iteration is taken up.
- **Cost.** A fit of 24,576 cells and 30 iterations wrote 40.1 MB in 37 entries, where it wrote 26.5 MB in 38. The guess had been twice as much. `archive/pace` counts these bytes, so its limit of 2% stays.
