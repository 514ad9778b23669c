# records-11: one dead keeper of five held up a restart for good

**Found** by a model reviewing the records.

**Seen.** Fifteen of sixteen machines came back from a power cut, with four of five keepers, and nothing was served.

**Cause.** A restart waited for every seat.

**Fix.** Three of five disks hold each write. So with five voters, one that is silent for 60 s counts as one of the two bad disks. The other four found a later line, as a setback, so nothing that the absent disk may know of is freed.
It sets its copy aside when it returns. With fewer voters the restart still waits, since one absent and one old disk could hide a write.

**Tests.** `Lines.FourOfFiveRestartAfterAMinute` and `Lines.ButNotWithTwoEmptyDisksAmongThem`.

**Cost.** Two old disks and one absent keeper can hide a write. Job ids leap after such a restart.
