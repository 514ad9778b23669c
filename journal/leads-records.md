# Leads on the keepers and the records

Models left these after testing and reading. A model settled them, by reading unless a run or a test is named.

| lead | outcome |
|---|---|
| Two orders with no common witness | [orders-1](bugs/orders-1.md) |
| A stale node's word makes serving keepers give way | [orders-2](bugs/orders-2.md) |
| Any rival of the same life has "all the saves" of a lone keeper of 0.2.0 | [orders-3](bugs/orders-3.md) |
| The replaced machine of a cluster that lists no other | [orders-4](bugs/orders-4.md) |
| Four of five restart beside a `restore` that is cut off | [orders-5](bugs/orders-5.md) |
| "Accept the loss on a former keeper" is true only of the last leaver | So it is, and the manual now says that. A node that answers with a later copy already stops the command |
| Three keepers' disks that are full to the last byte | Run on real nodes, with and without a power cut. Submissions failed meanwhile. Within 4 s of the room's return all was served, and nothing was lost |
| `Table::load` calls a member damaged if the seed commits as it reads | It can't: a keeper takes calls only once its own member has shown the roster, which is in the seed's last batch |
| A transaction may pass etcd's 2,048 operations | It has at most 501 keys, or one change, whose largest has about 470. Each key costs two |
| An order's later refusals leave the records closed; keepers wait for a node whose order has ended | As after a power cut, which the manual says. Both end once the nodes answer |
| After a setback, a moment of "lost" ends a job at once; `set_back` never ends | A fit that falls back holds its last save, and returns to it. Only a job that was removed before is refused |
| The last keeper joins empty records if two or three are listed | Fixed with [keepers-5](bugs/keepers-5.md): `Lines.NorOneThatWasAddedToThreeListedOnes` |
| A `restore` brings back forgotten nodes | Fixed with [operator-7](bugs/operator-7.md), if its node has a later copy |
| Going back to an earlier life keeps no later nodes | They join again by themselves. A job that misses their pieces shows as refused until then |
| A forgotten first machine unsaves the cluster when a newcomer has its machine | It can't now: forgotten nodes are not counted |
| A first machine that boots without its disk during the catch-up counts as having copies | The warning ends early. But each submission, save and result is checked for its own two copies, so none is called saved. Not run |
| A stray folder such as `records/member-old` stops a node | It is passed over |
| Two restores give one id twice; a restore on a keeper that is cut off; a replaced first machine restarts alone | Fixed as leads-2, leads-4 and leads-6 |
| A job id recurs on a first machine's old disk, and its `remove` frees the real job's pieces | Nodes of the real line obey none of that leader's notices, and the old disk has no later piece |
| etcd is replaced in the upgrade, and its version's note has a flipped bit | Left: that node says why it does not start, and deleting the note cures it |
| After a `restore`, `recoveries` says that nodes were restarted | Not settled. It is a matter of words |
| The fork model has no rollback, and does not check "too much is lost" in a round with a fork | Not done. A rollback has one story |
| etcd 3.5 and later; 1 GiB of records against `restore`'s time limit | Not run |
| Seed 1928 of `ForkFaults.FiveKeepersBearTwoBadDisks` fails | A fork that the manual lists, and the model asked too much. Two disks from before a fresh start were two of three keepers then. They restart as they must after a start on wrong folders, which they can't tell from this. The others serve on, `status` warns, and nothing is dropped. The manual now says that both sides may serve. The model lets the former life answer in a round in which two of its three keepers' disks are back, and what it acknowledges must be set aside; with that, the seed passes on the guard on which it failed. `Lines.TwoDisksOfThree...` |
| `Lines.NorOfALaterOrder...` loses a write on 8 of 30 seeds | The story's mistake. On just those 8, the write was only on the two disks that it then empties. It now waits until the third has it, as does `NorDoesItOverrule...` |
| `GuardStory.TwoOfFiveMayBeCutOff...` fails on 18 of 30 | [orders-7](bugs/orders-7.md) |
| `GuardStory.RecordsThatNameNoLife...` fails on 12 of 30 | The story's mistake: a message on its way still named the life that it had wiped from the disks. Two stories of a lone keeper's old disk had the same |
| `Lines.KeepersThatStartedOnWrongFolders...` fails on 2 of 30, and other stories more rarely | The model fails 3% of its writes. A warning is then true for a moment, or a founding or an order fails, which the story needed to work. Such stories now turn that off for those steps, or on the node of the order; the seeded fault tests never do |
| Seed 2009 of `ForkFaults.WhatIsAcknowledgedAfterARestoreStays` failed | The test's mistake: it took three keepers from a stale node's roster where two were left, which wait for the fork to be ended. It now takes the latest roster |
| `check_witnesses` counts keepers that answer, not those that noted the order | Fixed as [orders-10](bugs/orders-10.md) |
| Seed 5530 of `ForkFaults.OneOldOrEmptyDisk...` failed | The test's mistake, as with seed 2009. Two keepers were left, and only the copy showed that. They wait for the fork to be ended, as the manual says. It now reads the copies too |
| Seed 2759 of `ForkFaults.WhatAnOrderDropsIsSetAside` fails | Open, and not excused. The write that gives a second keeper its vote reaches only that keeper's disk, and both stop. The first restarts alone, and takes another second. The former one stays apart, since its disk looks as it would had the two saved and the first then got an old disk. Nothing is lost, and the others serve. A fix needs a step before the vote that makes a restart wait for that learner. Not tried, nor shown on real etcd |
| An order on another node counts that node as its own witness | It takes an earlier order, whose founder knows of its line too. So as many disks know. By reading |
| `unaware_keepers` asks for one witness if only two of five keepers noted the order | Fixed as [duties-7](bugs/duties-7.md) |
| One of five keepers whose disk hangs answers as `opening`, and is never passed over | Not run. Stopping that node lets the four go on |
| The fix of orders-10 adds no mark if the lost disk's keeper has no seat in the new roster, so its unnoted order might still replace later saves | Not settled, and not tried |
| A keeper that is away for two replaced disks counts as set back; an unreadable `identity` looks like a replaced disk | Not settled, and not tried |
