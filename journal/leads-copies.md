# Leads on copies, disks and saves

Models that tested the cluster left these. Those with no bug's id were settled by reading alone.

| lead | outcome |
|---|---|
| Results were lost in seed 12201. Earlier, inputs had one copy 71 s after a loss | [repair-1](bugs/repair-1.md) |
| A short stall of a result's holders gives `saved: false`, or a needless epoch | [copies-2 and repair-2](bugs/copies-2.md) |
| A result that waits for copies keeps its nodes and memory, and can't yield | [repair-3](bugs/copies-2.md) |
| copies-1 should hit a paused gradient too | The same code writes its maps, so [the same fix](bugs/copies-1.md) holds |
| A stuck file on one of two machines holds every submission of that input | True: it can't be on two machines. The node's note now [names the file](bugs/copies-3.md) |
| If a later, unshown save loses a piece, the job falls back past the shown one | True, and not changed. That save was written to two machines, so it takes two losses, which the promises leave out. It costs only time |
| The shown save may take the room that a missing copy needs | The step then stands still, with a warning. A result that finds no room frees that save |
| `JobTable::drop` does not check the size of a kept job's record | It holds only the job, which has at most 4 MiB, where a record may have 7 |
| A forgotten first machine makes a newcomer there unsave the cluster | Forgotten records are no longer counted |
| A first machine that boots without its disk says that its pieces have two copies | Nothing is shown as saved on that word: each job's pieces and inputs are [looked up](bugs/ledger-1.md) |
| A first save is shown whatever its copies | Fixed with [ledger-1](bugs/ledger-1.md) |
| A member that can't list its disk never answers an offer | It refuses, after 5 s at most |
| `stuck` outlasts full disks, and restarts a finished job | A write that only full disks refuse [does not count](bugs/ledger-7.md) |
| A job is not moved for its reads while any node is down | The leader then gets it a copy (`Finder::ask_leader_to_obtain`). Not settled where the job's node can't reach the leader either |
| One stuck sync on a busy disk | A sync is part of its file's write, which [is given up](bugs/ledger-8.md) |
| `waited_for_holders` counts silence, so one moment of "lost" may refuse a job | Only a job that had been removed before the records were set back. Any other keeps its save, or waits |
| A cut link keeps the warning of lacking copies | [ledger-6](bugs/ledger-6.md) |
| A passing read fault on the first machine clears that warning | [ledger-2](bugs/ledger-2.md) |
| A folder of pieces that the node's user may not read | Its listing fails, as in [faults-1](bugs/faults-1.md) |
| The first machine restarts before its pieces are copied; a fit's state is `lost` for 2 s; a drain beside a full disk | [leads-5](bugs/leads-5.md), [leads-1](bugs/leads-1.md), [faults-4](bugs/faults-4.md) |
| A file whose name was never synced is confirmed; reviews and the scrub always begin at the first piece | The folder is synced at the start, and every walk goes on from where it was (`store/lap`). The scrub begins anywhere |
| Writes that are tried again pile up in memory | A piece is tried again only once its last try has ended. Not measured |
| Under steady faults, a new piece's third copy waits behind a backlog | True, and not changed: nearly all of that backlog may have two copies too. `status` warns meanwhile |
| A drain waits for a job that has only avoided or stalling nodes to go to; nothing bounds many users' uploads on one node; a starved job's standstill is taken for the price of a move | Not settled |
