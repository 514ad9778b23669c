# latches-3: a pause within a long limit of silence moved a job off a sound node

**Found** by a model that tested the fix of [embers-1](embers-1.md). 0.4.0 does not have it.

**How it showed.** With `silence_seconds = 10`, two nodes of three were paused for 9 s, and the job left the third.

**Cause.** A write gives a silent holder up after 2 s whatever the limit, but the leader saw a standstill only in a gap longer than its lease, which is that limit.

**Fix.** A transaction that takes over 2 s counts as a standstill too. With a limit of up to 2 s it already did.

**Test.** `StuckNode.TheLeadStandsStillInAPauseThatIsShorterThanItsLease`, which failed before, and `network/short_pause_moves_a_job_under_a_long_silence_limit`.

**Cost.** Under a long limit too, a node that is really cut off is not left while the records keep stalling for 2 s.

**Left,** by reading. A pause of the holders that spares most keepers leaves no such sign.
