# admin-8: the key of a fit that 0.5.0 had cancelled was refused

**Found** by a model that worked as a tester.

**How it showed.** After the upgrade, the same files gave "the key was used for job 1, which is another job".

**Cause.** A job that ends with nothing keeps only its checksum, and releases prepare some jobs differently.

**Fix.** A job's record says under which numerics its checksum was made. If those are earlier, and the job left no result, its key gives its id for any job of the same kind and number of beats. No result can be mistaken, since there is none.

**Test.** `test_a_clusters_fit_goes_on_and_its_keys_give_their_jobs`, and the case `cancelled_fit_loses_its_key`.

**Cost.** Another job that reuses such a key gets the cancelled job's id, in place of a refusal. A record grows by a byte.

A hash of the source that no release changes was not built. It would not help the records that exist, and the keys' defaults change between releases too.
