# pegs-1: a job that was sent while the smaller zone rebooted stopped all users

**Found** by a model working as a tester.

**How it showed.** The small zone's only machine was down for seconds. A movie too large for it was taken, and filled its disk when it was back.

**Cause.** The fix of [sieves-2](sieves-2.md) left out a zone that was down, as it did a drained one.

**Fix.** Only draining leaves a zone out.

**Test.** `Disks.OfAZoneThatIsDownStillLimitWhatIsTaken`, and `disks/movie_sent_during_a_restart_fills_the_smaller_zone`.

**Cost.** While a small zone is down, a job that its disks could not hold is refused until that zone is drained or forgotten.

**Left.** By reading, a job that fits that zone's empty disks, but not their present room, still starts while it is down.
