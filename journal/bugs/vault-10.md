# vault-10: after `accept-loss`, a new cluster refused its archive and took jobs

**Found** by a model that tested the operator's tools.

**How it showed.** Two of three new machines were replaced again before the restore. `restore --archive` then said that the backup was of another cluster, and `submit` got an id.

**Cause.** A cluster counted as unused only if it served records whose last id was 0. A setback raises that id.

**Fix.** It is unused if it keeps no job, and setbacks have skipped all its ids (`ForgottenRecord::is_all_skipped`). If the records are not served, the command judges by the node's copy.

**Test.** `test_a_new_cluster_that_lost_its_keepers_can_still_restore`, and `archives/accept_loss_bars_the_archives_restore`.

**Cost.** None.

**Left.** While the records are down, the command must run on the node that has their copy, as `accept-loss` must.
