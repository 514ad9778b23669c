# admin-4: after a clock was ahead, `restore` landed below ids that had been given

**Found** by a model working as a tester.

**How it showed.** A job got its id while the clocks were two hours ahead, and was removed. After a `restore`, every `submit` waited, since the archive had "later jobs". Without an archive, new ids were lower than earlier ones.

**Cause.** A setback jumped above the clock and above the replaced records' kept jobs, but not above their last id.

**Fix.** The setback's record has the ids that the replaced records had given, also through a restore that no leader has seen. The jump passes them.

**Test.** `Setbacks.ARestoreJumpsAboveTheIdOfARemovedJobFromAClockThatWasAhead`.

**Left.** If the replaced records are lost too, only the archive knows that id. `submit` then waits until the `restore --archive` that `status` names. The leader does not jump above the archive's head by itself, since a cluster that was restored from that archive may be using it.
