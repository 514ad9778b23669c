# remnants-10: a job stayed on its only machine at half speed

**Found** by a model that tested what [tracks-2](tracks-2.md) had left.

**How it showed.** Another process took half of the node's core. The job stayed at 53% of its pace, beside three idle machines.

**Cause.** Speed trials on such a core [scatter from 0.49 to 1.71](../units.md), so only a third of the others' speed counted as slow.

**Fix.** The system's own counts don't scatter. A busy node reports the part of its wanted time that it got, and an idle node the part of its cores that nobody uses. A job's only node is slow if three reports in a row are under 70% of the median idle node's.
On an overloaded host the idle nodes have nothing left either, so none is blamed.

**Tests.** `Starvation.OfHalfTheCoreOfAJobsOnlyNodeIsFound` and `Starvation.OfHalfOfEveryCoreIsNobodysFault`. The case `network/only_node_at_half_speed_keeps_its_job` failed twice on a host whose every core was busy, where the rule is meant to blame nobody. So the bug stays listed until that case has held on idle cores.

**Failed attempt.** At first any delay counted, and `Starvation.OfAllNodesIsNobodysFault` failed. Its nodes are delayed with no other process in sight, as under a quota, which an idle node can't see. So the node must also have counted other processes on its cores.

**Left.** Half a core that goes to a quota, or to the host of a virtual machine, is not found on a job's only node.
