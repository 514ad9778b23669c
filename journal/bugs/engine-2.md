# engine-2: a key ignored a source's pulse

**Found** by a model that worked as a tester.

**How it showed.** A job came again with `pulse = "contained"` and the same key. It got the first job's gradient, 7.5e-3 off its own.

**Cause.** The checksum left the pulse out for every job, so that 0.5.0's keys would match.

**Fix.** The checksum counts it. Only the comparison with a job that was settled before numerics 6 leaves it out. A record's checksum is no longer trusted if another release made it, so the stored job is compared.

**Test.** `Source.APulseCountsUnlessTheEarlierReleaseHadOnlyOne`, and the case `key_ignores_the_pulse`.

**Cost.** The key of an earlier release's finished job always loads that job's record.
