# store-5: with most disks full, `submit` never found its own upload

**Found** by a model, testing the store.

**How it showed.** With 31 of 36 disks full, all inputs were stored, and the client was told to upload them again and again.

**Cause.** A write passed over any number of full members, but a lookup asked only the first 20. A write also gave up after 16 refusals, always the same ones.

**Fix.** A lookup's second round follows the write's order. If the same lookup has lately found inputs missing, it asks every member. A write tries every member; only silent ones, and those known to be defective, are limited to 16 each.

**Test.** `Inputs.AreStoredAndFoundHoweverManyDisksAreFull`, and the case `full_disks_hide_an_upload`.

**Cost.** Where nearly all disks refuse, a write takes longer to fail.
