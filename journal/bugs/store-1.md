# store-1: a dead disk still counted as a copy

**Found** by a model, testing the store.

**How it showed.** Three of six disks died a minute apart under running nodes. `status` named each, yet 1,683 of 12,800 pieces were lost.

**Cause.** Repair believed each holder's index, and the ring still chose a defective member. Only the scrub, at 20 pieces a second, corrected the index.

**Fix.** The self-check tells a disk that fails or hangs from a full one, and the view carries that. The ring passes over such a member, and it confirms nothing. It still serves and offers what it can read, and deletes no surplus or damaged copy: had it answered "unsure" to all, it could hide a last copy. Related: the scrub does not rest after a new loss, so an emptied folder is refilled in seconds, four pieces at a time; an offer that fails for one sender is tried with the next; and a write recounts a holder that is lost before the write ends.

**Test.** `Defective.ADeadDisksCopiesAreMadeAgainAndAFullOnesAreNot`, the `Copies` tests of the store, and the case `dead_disk_counts_as_a_copy`.

**Cost.** A disk that fails now and then causes some needless copying. It takes no write for up to a second after each failure.
