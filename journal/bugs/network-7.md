# network-7: after a cut, the planner dropped the node that the job needed

**Found** by a model, in a review of the network.

**How it showed.** A job fitted on one large node with either of two small ones. With one of those links cut, it waited for ever.

**Cause.** The planner left out the node with most cuts, or the first by name, and never tried the link's other end.

**Fix.** `plan_around` goes back from a dead end, keeps that node, and leaves out those that it can't reach. It gives up after 64 dead ends.

**Test.** `Cuts.LeaveAPlanWheneverThereIsOne`, against all sets of six nodes, and the case `cut_link_and_unequal_nodes`.

**Cost.** More plans for a job that does not fit while links are cut.
