# clients-15: a pause of a minute got a temporary cluster's job refused

**Found** by a model, that tested the clients.

**How it showed.** The node of `adhex run` was stopped for 75 s. The fit was refused after 60, and wrote nothing.

**Cause.** A temporary leader refused any job that had lacked nodes for 60 s, without asking whether their processes had ended.

**Fix.** The minute counts only while every missing node has been forgotten or refuses connections. The leader keeps probing the others, since a process may be killed while it is paused.

**Test.** `Sharing.APassingClusterWaitsForAPausedNodeForAsLongAsItLives`, and the case `paused_node_refuses_a_local_fit`.

**Cost.** A command whose node stays stopped waits until it is interrupted.
