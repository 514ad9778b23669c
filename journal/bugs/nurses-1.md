# nurses-1: a node that restarted itself forgot its notice

**Found** by a model that tested the fixes for sick machines. The fix of [suspects-12](suspects-12.md) caused it, and no release has it.

**How it showed.** A job's code crashed on a node that had notice. The node came back as an ordinary member, and stayed.

**Cause.** Only the old process knew of the signal.

**Fix.** After SIGTERM or SIGINT a crash ends the node, as it did in 0.4.0.

**Tests.** `test_a_node_with_notice_does_not_restart`, and `nodes/restarted_node_forgets_its_notice`.

**Cost.** Such a node does not finish its handover.

**Left.** A signal that is taken in the instant between the crash and the restart is still lost.
