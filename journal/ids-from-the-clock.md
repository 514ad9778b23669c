# Job ids from the clock

**The problem.** Disks that were rolled back gave ids again ([hunches-4](bugs/hunches-4.md)). A user's id then meant another job, and `restore --archive` replaced one job by the other.
Nothing on a disk can show that it is an old copy. The flag `had_archive` covered only disks that had seen an archive, and skipping ids at each start used up a restore's fixed margin after about 70 restarts.

**The rule.** A copy can't turn back the time. Disks can only come back old through a new generation of the records. So each founder but the cluster's first writes the time, as an id, into the record `state/restart`. The next job's id is above it, and erases the record. A restore is such a founding too.

## Options

The first two were worked out on paper, and not built.

| option | what is wrong with it |
|---|---|
| Milliseconds since 2026 (11 digits), with the former random jump of 500,000 to a million | The jump is 8 to 17 minutes of that clock. A hundred quick restarts run 21 hours ahead of it, and a restore of an early backup then lands below ids that were given. It is the fixed margin's fault again |
| Milliseconds, with no random jump | It is right while clocks are. But a machine without a battery takes its time from its disk, so a rolled-back one starts within seconds of its original's clock. That is a few thousand ids, which one sweep uses |
| **Microseconds since 2026, plus 10^14 (15 digits), with a random part below 500,000** | The ids are long. In return the random part is half a second, so it never outruns the clock, and it is as wide as the former jump |

The offset gives all such ids one width, so the records' keys still sort as ids do, and no stored key changes. Counted ids are padded to 12 digits and begin with 0, so neither kind is a prefix of the other. Fifteen digits are exact in a double, and in a spreadsheet.

A clock that shows no year from 2026 to 2050, or that is behind the last id, is no evidence. The jump is then 100 million plus a random number below a billion. If the original gave 10,000 jobs since the copy, the chance that the copy starts among them is 1 in 100,000.

## What else had to change

- **The jump waits for the first job.** An archive tells old disks by the ids that they lack, and `submit` then waits for the operator. A jump at the start would have hidden that.
- **A wrong guess:** that this test needed no change. A job's folder can be newer than the archive's last head, and the leader looked only for a folder of the very next id. Two tests failed, since that job's id now follows a jump. Any later folder counts now, unless the head is that of a restored cluster.
- Early releases recorded less of a setback, so its number is inferred from a large id. That would have made an epoch out of a clock id, in records that come from an archive. Only counted ids are read so.
- A page of specs is a prefix of their keys. It now keeps the first digit, or a page round a short id would have loaded all long ones, uncounted.

## What it removed

`had_archive`, `skip_ids_of_former_archive`, the margin `most_unknown_ids`, and the jump of every new leader whose archive fails (`make_next_id_safe`). A new leader of the same generation has no old disks, so a cluster that never restarts keeps short ids, whatever its archive does.
The two sides of a fork no longer share ids either, since at most one of them has not restarted. That was wrong for empty disks until [admin-1](bugs/admin-1.md).

## Cost

Ids have 15 digits after the first restart, which includes an upgrade. Each restart that is followed by a job adds about 20 bytes to the records. A machine that is restored together with its memory does not restart, and is not covered, as before.

**Tests.** `Setbacks.IdsRiseThroughAHundredRestartsAndThenOldDisksOrARestore` and its neighbours, and `test_old_disks_give_no_id_twice_without_their_archive`.
