# rooms-4: on slow disks, a job with unlinked blocks waited for saves in every beat

**Found** by a model, working as a tester.

**How it showed.** With 0.2 s for each sync, 64 short beats side by side ran 40 to 70 times slower than on quick disks. 0.2.0 did not save such jobs, and was not slowed.

**Cause.** The fix of recovery-5 paced a beat's saves by the last beat's time, with its waits for saves. So each slow beat earned the next as many.

**Fix.** A beat's time no longer counts what its saves may have taken, down to the time that its threads computed.

**Test.** The case `disks/slow_disks_hold_each_beat`, which needs root. It has no small test.

**Cost.** Such jobs save a little less often.

**Left.** The first beat's length is a guess, so it still waits for its saves: the case takes 29 s, against 3 s on quick disks.
