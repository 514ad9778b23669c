# The records: old etcd, long fits and damage

## etcd 3.4.16

Its gateway passes no reply over 4 MiB. Refusing that version would have left users of conda-forge, whose newest build it is, with none.
Smaller pages are not enough, since one record may have 7 MiB. So a page that is too large is asked for again at a quarter of the size, and
a value is cut into parts of 3 MiB. A part counts only if it has its record's revision, so a shorter value needs no erase.
The 14 tests of the keeper pass on 3.4.16. The flags for 3.6 and 3.7 come from etcd's changelog and pull requests, and were not run.

## A long fit

Each save held the whole history, twice: for the status, and in the optimiser's state. Giving iterations records of their own would have
left the second copy. So a save is recorded as zstd's difference from the one before, and whole again once the differences add up to its
size or reach a cap. With a cap of 200, a fit of 1,024 cells grew etcd's file to 0.4 MiB at 200 iterations and 1.3 MiB at 801. The cap leaves a
square term: with 200, the unit test wrote 6.1 times as much for 4 times the iterations, against its bound of 6. It is now 450, about the most
that one transaction can erase.

## Damage

etcd reads its log only when it starts. Hashing the log as it grows would miss damage before the first look, so the keeper checks etcd's own
CRC-32C chain. Keepers that start together look at about the same moment, and two that both gave up their members would lose the quorum
with two bad disks. So damage is reported to the others first, and members are replaced one at a time.
"Once all keepers serve" was not enough for that: between the first one's removal and its return, the two that are left all serve. On a
loaded machine the second then gave up too, and the records stopped with "too much is lost". It now also waits while a free seat has a candidate.

A wrong guess: the pause between looks was 50 times the last look's time, which included 2 s of rereading the bad entry. The next look
came 100 s later. A look that finds damage no longer counts.
