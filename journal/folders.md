# Folders, names and the size of the control plane

## The problem
After `control/` was split, a reader given only the folders' names found the plan and its transpose, but not what happens when a node dies: that lay
in `leader/` and `driver/`. Five folders shared one namespace. Slow threads, slow links and defects were judged in three folders, and costs were
guessed in twelve files.

## What was chosen
- `recovery/` has the leader's epochs and standbys, and the driver's count of what was lost. Both sides use it, so it had to come before both in the layers.
  That took the table of jobs out of `leader/`, into `queues/`, and the saves out of `driver/`, into `saves/`. A folder for the driver's half alone
  would have been a plain move, but would not have shown an epoch ending. The worker's standby stays in `worker/`, since it runs blocks.
- Each folder has its own namespace. The qualifiers cost about 140 lines.
- The failure detector owns `SickNodes`, which gives every verdict on a node that answers. It comes before `placement`, so what it needs of jobs is handed in.
- `protocol/cost_model.hpp` has every price, and the gains that a change must promise. No value changed. Those gains still differ, since
  making them one would change which jobs move.
- A saved item's name is its stored form, so it stays a string. `sweep::Item::named` is the one place that takes it apart, and all else tests its kind.
  We did not store the kind beside the name: older saves lack it, so the parser would have stayed too.

Still read as text: the keys of the records and of job files, etcd's errors, and the names of a result's files.

## Size
The aim was less source than dd6227b's 12,363 lines in `control`, `driver`, `schedule`, `sweep` and `worker`. Those folders and their heirs have 19,262.

| files that serve only what came since | lines |
|---|---|
| fits: the coarse grid, screening, the verdict, trust and error bars | 1,618 |
| the band, coded saves and the cache of ghosts | 811 |
| placement by phase and by memory | 598 |
| pauses, upgrades, setbacks, lost results, saves by content and by difference | 565 |
| standbys, reading ahead and a recovery's log | 524 |
| a node's checks of itself | 180 |

That is 4,296 of the 6,899 more. The other 2,603 are in files that had a forerunner, and include those features' hooks. A count of each declared
name's uses found none dead, and a search for repeated runs of six lines found one of logic: `Weight`'s sum, which is now `Footprint`'s.
