# racks-1: a notice to every node switched the archive off

**Found** by a model that tested zones and notice.

**How it showed.** Eight jobs were confirmed, and all three nodes got 30 s of notice. `status` said that no node was up to write the archive, and the restore lacked three or four jobs.

**Cause.** Errands went only to nodes in the state `up`, and a node with notice is `draining`.

**Fix.** Any node that answers carries packs (`Couriers::nodes`). A head lists the addresses of such nodes too.

**Test.** `ClusterArchives.ItCatchesUpWhileEveryNodeHasNotice`, and `archives/notice_to_all_stops_the_archive`.

**Cost.** A node may end in the middle of an errand, which then [goes to another](outside-4.md).

**Left.** A notice does not hurry the archive: quick iterations are still skipped for up to a minute.
