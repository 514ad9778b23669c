# reruns-2: nodes that keep very many pieces are busy after a restart

**Found** by a model that ran the earlier bugs' long cases, and traced by another.

**How it showed.** `overload/kept_pieces_swamp_the_nodes` allows an idle node 25 s of a core in its first 45 s. On an overloaded machine it has taken 26 and 29, and release 0.3.0 took 30. It is open, and no fix has been tried since [scale-3](scale-3.md).

**Cause.** The nodes have no job, but are not idle. In one run at a load of 150, which held with 22 s and 212 MiB, each listed and surveyed about 300,000 pieces, for 11 to 13 s in the first 15. Then it took a quarter to a third of a core, while the three made 1,000 third copies a second.
The case's jobs write faster than such copies are paced, so over 200,000 were still lacking. No function has a tenth of the profile.
So the limit is only a seventh above work that has to be done, and a loaded machine charges more for the same work. That this is why those runs failed is likely, and not shown.

**A cure** is a cheaper index, or a slower pace for third copies, which would leave pieces with two for longer.

**Test.** That case, which is unchanged, and may fail.
