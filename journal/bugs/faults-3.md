# faults-3: a new node with a bad disk stopped a grown cluster from saving

**Found** by a model that tested the fixes of faults and copies. The fix of [leads-5](leads-5.md) caused it, so no release has it.

**How it showed.** A cluster had grown from one machine to three. An empty fourth joined, whose disk could not be listed. From then on `submit` gave `saved: false`, and `status` said that the first machine's pieces lacked copies. By the code, a node that joined and died before its first survey had the same effect.

**Cause.** Every new process of such a cluster says that second copies are due until its survey has ended, and the leader waited for every member.

**Fix.** A node that first joins as the second machine or later can hold no piece from the time of one machine, so the leader records it as having none. It still waits for a newcomer on a machine whose pieces lack copies, since that may be an old node with a new name.

**Test.** `Newcomer.*`, and the case `new_bad_disk_unsaves_a_grown_cluster`.

**Cost.** A first node that changes both its name and its machine's before its pieces are copied is taken for a newcomer. The cluster then waits only until the old name is forgotten.
