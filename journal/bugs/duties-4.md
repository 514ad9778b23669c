# duties-4: a replaced machine that booted after a power cut kept the cluster from restarting

**Found** by a model that tested the operator's tools. 0.2.0 has it too.

**Seen.** h0 had been replaced, and the old machine booted with the others. After some of the cuts nothing was served until it was stopped.

**Cause.** Only a leader gives a name to a process. Until there was one, each keeper sent all that was for h0 to whichever process had connected last. So one keeper waited for the new h0 to found, and the new h0 waited for the other keeper, whose answers went to the old machine.

**Fix.** A question is answered on the link that brought it. Once two processes of a name are heard to run side by side, each node listens to the one whose disk has the seat in the roster that it knows, or else to the one with the higher disk number. Rosters spread, so all choose alike.
The rules for trusting a disk are unchanged: if the old machine is there well before the new one, it counts as the one bad disk, as before.

Answering both would not have been enough: a keeper that hears the old machine takes the new one's seat for ended, and gives up the founding.

**Test.** `TwoOfOneName.*`, `Twins.WithoutAHolderEachIsAnsweredAndTheKeeperChoosesOne`, and the case `keepers/old_machine_stops_the_restart`.

**Cost.** None with one process for each name.

**Left**, by reading. `status` names the second process only once there is a leader. A keeper that has run on keeps to the process that the last leader named, even if the other still has the seat. Two clones of one disk that also give one address are not told apart.
