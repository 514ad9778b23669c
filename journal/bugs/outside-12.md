# outside-12: a missing pack refused a fit on a server that answers 403 for it

**Found** by a model that tested Slurm, S3 and shared folders.

**How it showed.** The last state lacked a pack, and a proxy turned 404 into 403. The job was refused, though the state before was sound.

**Cause.** Only `NoSuchKey` counted as missing.

**Fix.** `Restorer` lists again before [each new try](outside-7.md), and rejects a state if a pack that it needs is not listed.

**Considered.** Comparing with the first listing. One that runs beside another run's write may show an entry without its packs.

**Test.** `Archives.AMissingPackIsKnownByTheListing`, and `archives/a_missing_pack_behind_403_refuses_a_fit_for_good`.

**Cost.** None.
