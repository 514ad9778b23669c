# many-3: one machine that kept restarting held back results for good

**Found** by a model working as a tester of 0.6.0.

**How it showed.** A drained, empty machine died and started every 1.5 s. A job of 512 blocks and 400 frames on other machines was not released 45 s after its last step.

**Cause.** At each death of any member, the leader forgot all that it had found for all jobs, and dropped the open lookups. The job's lookups took longer than the time between two deaths.

**Fix.** The leader keeps two holders for each piece, and looks up only the pieces that a loss has touched ([the design](../vouchers.md)). An open lookup goes on, and keeps whatever it finds.

**Test.** `Vouchers.AMachineThatHoldsNothingCostsNoLookupByRestarting`, and `FourHolders.ALossEndsOnlyThatMachinesVouchers`.
