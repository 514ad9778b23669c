# second-4: a new machine took a late keeper's name

**Found** by a model working as a tester of 0.6.0.

**How it showed.** A keeper came back at a new address, and a new machine had its old one. The records restarted with the true keeper, but the leader called it a second process. `result` said that no machine had a saved result.

**Cause.** A new leader takes the nodes to be where they were recorded. The new machine answered there under the keeper's name, and had no pieces.

**Fix.** An [impostor](admin-5.md) hears nothing but the keepers' own messages (`membership/aside_host`), and logs why. The leader then gives up the old address, and admits the true machine. The keepers ignore an impostor at another address than its seat's, until that name has been silent for 10 s. So a new machine still replaces a dead keeper in a cluster that serves.

| tried first | what the case showed |
|---|---|
| The impostor only follows no leader | It still answered probes and searches, so the result counted as lost |
| It hears nothing, but the keepers believe it | Its answer showed the keeper's life as over, and it got that seat |

**Tests.** `GuardStory.ItStaysOutWhileThatKeeperHasItsSeat` and `ButItReplacesAKeeperThatStaysSilentInAClusterThatServes`. Only the long case, `keepers/newcomer_shuts_out_a_late_keeper`, runs the node's part. It held in 5 runs of 6, and gave no verdict in the other, where the late keeper led nearly every time.

**Cost.** Without `--name`, the replacement of a keeper that had moved joins 10 s later.

**Left.** Only keepers have seats. A new machine can still take the listed name of a late node that is no keeper, and `status` then names the second process.
