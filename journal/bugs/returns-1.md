# returns-1: a second `restore` during a split saved before an old keeper knew

**Found** by a model that tested the fixes of duties-6 and headings-11.

**How it showed.** As in duties-6, but the operator gave the same `restore` again. A job was saved, and was gone after a power cut that cost the restoring node its disk.

**Cause.** The second order waited only for the keepers that had noted it, and the first had left just one.

**Fix.** An order also waits for those that the one before still waited for.

**Test.** `Lines.NorIfItIsGivenAgain`, and the case `second_restore_saves_before_a_keeper_knows`.
