# scrub-1: the audit asked for news faster than a message

**Found** by the simulator, in 2 of 10,000 seeds: 408000 and 408525 at a0028b3d.

**How it showed.** `status` had no warning, while a scrub had just removed a damaged copy and left a piece on one machine.

**Cause.** The audit was wrong, and the system was not. It held a reply against the disks as they were when the reply arrived. In 408000 the leader replied at 50.4856 s, another node found the damage at 50.4901 s, and the reply arrived after that. In 408525 both happened at 75.7309 s. Each time the node sent its report in the instant of the find.

**Fix.** The check is replaced. A damaged copy counted until it was removed. Now it counts until its report can have reached the leader before the question was asked: the gap between two reports (20 ms, and 2 ms for each node), and two hops. A sound copy that was removed never counts.

**Test.** None of its own, since the system is unchanged. At 17bafdaa both seeds fail with the old check, and pass with the new one. Seeds change their meaning with the code.

**Cost.** None. For that time, `status` can miss a damaged copy, as it does for as long as nobody has read it.
