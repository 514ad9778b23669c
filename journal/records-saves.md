# Records replace others only if they have their saves

## The problem

A model that tested 0.3.0 lost saved jobs in three ways:

- Keepers that had been replaced long ago restarted from one old, one stale and one empty disk. The present keepers followed them, since their generation was higher.
- A `restore` that no keeper could note was given on a worker. The keepers restarted and saved a job, and the worker's return replaced it.
- The same happened with a keeper whose disk a snapshot had stood in for.

All have one cause. Records that were *later*, by their marks or their generation, replaced earlier ones unasked, though the earlier ones had gone on since.
Three earlier fixes had each guessed at a sign of that and added a mark, so that the two would be rivals: a noted order, a replaced disk, the clocks.
Whether a rival had saved was a guess too: two voters counted as having saved.

The mark for a replaced disk had a cost of its own. Each node took it for a new line, dropped its jobs and drew a new incarnation, so a recovery said that running nodes "were restarted".

## Options

Only the last was built.

| option | why not |
|---|---|
| Only ask all nodes before a restart | It is needed, and cures the first case if the present keepers are on. It can't if they start 10 s later |
| A mark for every restart, with the position that it was seeded from | Positions move with each heartbeat, so an idle side could never give way. The list would grow with each start of a laptop's cluster, and each node would drop its jobs at each restart |
| Let a `restore` drop whatever was saved before it, by the clocks | It is one more guess, and a wrong clock loses jobs |
| **A version vector of saves** | |

## The design

A transaction that is more than a leader's upkeep, such as one that changes a job's spec, progress or result, also writes one empty key. That key's revision is the generation's last save, and it is read with the roster.
The roster carries the last save of each generation that has had two voters, by its founder. A restart copies that list with the records. An order adds every save that it hears of, which is what "the order knew of them" means.

`kin_of` in `etcd/lines.cpp` is the one check: if the later of two rosters lacks a save of the earlier, they are rivals. Learning a roster, choosing a copy, joining and setting aside all went through `kin_of` already.
Between rivals, the side whose list is included in the other's gives way. Each node first ends its member and reads its own disk, since its side may have saved a moment ago.

These went: the mark for a replaced disk, the lists of passed and of outlived marks, the rule that an order overrules a dead line, and the refusal of a founding that had missed a note.
The clocks now only break ties between lines with equal saves.

Three things needed care.

- **A write that was never confirmed** can lie on one disk, which is swapped out and returns. It looks like a save that the others lack. So each entry has a hash of its voters. If the records restarted from the best copy of those very voters, what a copy has beyond its node's `known` is only set aside.
  Keepers now write `known` whenever they see a new save, so that this gap is half a second and not 30 s.
- **Four of five keepers** that restart without the fifth can't know of a write that only it and two old disks held. No quorum system can: it takes three faults. But their restart used to count as `accept-loss`, so the fifth gave the write up. It knows of nothing now, and clears that hash. So the four give way, or the fork is named.
- **Records of 0.3.0** have no list. Each of their writes counts as a save, by its position.

## Wrong guesses

- I first let a node without records follow any order that its line lacked. Seed 116 showed it following an *earlier* order whose disk had returned. The order must now know all of that line's generations.
- I expected all earlier cases to hold as they were. Three contradict the rule, and were changed. In two, a `restore` on emptied keepers met a keeper with a later job, which was set aside; that is now a fork.
  I tried on paper to keep that, by noting which disks the order had seen. Wrong folders that come and go would defeat it. In the third, two empty keepers that had saved nothing stayed apart; they now give way.
- Seed 241 found two orders on unlisted nodes that waited 60 s for each other, since each heard of the other only at second hand. An order now asks the givers of other orders too.
- Seed 626 found a keeper that would not note a node's second order, since it had noted the first, in a line that had since been left. The order then waited 60 s.
- Seed 632 found an order on an emptied first machine that stayed apart with nothing saved. Every order claimed to hold saves of unknown extent, which only records of 0.2.0 and earlier need.

## The model

`fork_faults_test.cpp` has two new kinds of round, former keepers and unnoted orders, with quiet spells in which nothing is saved. A fifth of the seeds begin on records like those of 0.3.0.
The ledger is stricter: `accept-loss` may no longer drop a write that came after it, a fork is allowed only if both sides have saved, and a side that has saved nothing must give way.
It is looser in two ways, which the rule demands. A `restore` that missed a keeper's saves through a bad disk may end in a fork in which both sides serve (seed 3814), or be undone, and too much may then be lost to restart unattended.
The planted bug `later-records-win` is the old rule, and both new kinds of round catch it.

On the final code it ran 2,000 new seeds of each of four earlier kinds of round, 1,000 each of five keepers, of unnoted orders and of the two tests of `guard_faults_test.cpp`, and 400 of former keepers.
No write was lost. Two seeds failed: 3814, above, and 1228, which is [orders-12](bugs/orders-12.md).

## A second look

A model that had written none of this checked the changed tests, and tried to break the rule.

- **The two cases of a returning keeper** can't hold in their old form. That keeper has a saved job of which the `restore` knew nothing, and the other side has saved too. The disks would be the same if the job had come after the `restore`, on folders that came and went. Only the clocks differ.
  The cases now also run a job during the fork, and fetch the keeper's own.
- **The case of the empty side** had lost its history without a save. That is now `keepers/empty_side_gives_way_to_the_only_records`.
- **`NorIfAFounderThatMissedItReturns`** had been weakened: a restart that began earlier overwrote the notes of an order, and so undid it. A keeper now takes a new life as it notes an order, so no earlier restart has a seat for it. The story has its old check again.
- **The ledger** was right to let both sides of a true fork serve, but its two new excuses did not ask for the bad disk that they name. They do now.
- **A restart could be tried for ever,** in 2 of 1,300 seeds of `swap_faults_test.cpp`. A keeper refused it, since its copy had a save that the restart lacked, but its `known` did not show that, so nobody saw a rival. It now follows its copy as it refuses.
- **On real nodes,** 38 power cuts just after submissions, each with an old or empty disk, lost none of 82 jobs. Clusters of 0.3.0 with a `restore` in their past were upgraded, taken back without one node, and upgraded again.

## A test that copied a running node

`Keeper.NorIfTheOtherDiskHasOnlyWhatItHadSynced` failed once under the thread sanitizer: every copy was "older than what was once served". It copies a running node's folder as the image of a power cut. Since keepers write `known` just after each save,
a slow copy could take the log first and a later `known` after it. No power cut leaves that, and the keepers were right to refuse it. A pause of 1.5 s between the two gave the same failure. The test now takes `known` first.

## Left

- [orders-14](bugs/orders-14.md). [orders-13](bugs/orders-13.md) and [keepers-11](bugs/keepers-11.md) have since been fixed.
- `src/etcd` has grown by about 50 lines of 5,990. The notes of orders are no longer needed against a loss, but stay, since they prevent forks.
- After a real setback, as by `restore`, a recovery still says that nodes "were restarted".
