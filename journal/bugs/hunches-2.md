# hunches-2: one error late in a long restore refused the job

**Found** by a model, from reading. The simulator then showed it.

**How it showed.** A slow archive failed for 10 s, well into a restore.

**Cause.** The 20 s that an error may last were counted from the start of the try.

**Fix.** They count from the error, for the first three reads that break off.

**Test.** `Archives.ErrorsFarApartInALongRestoreRefuseNoJob`.

**Cost.** An archive that lists but hangs in every read refuses the job after four tries, and not one.
