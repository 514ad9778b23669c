# duties-2: two keepers that restarted at new addresses never found each other

**Found** by a model that tested the operator's tools. 0.2.0 has it too.

**Seen.** Three machines stopped, and two came back with another `--address`. The third heard both, but nothing was served.

**Cause.** A node told its new address only to those that it could reach. Each of the two waited for the other at its old address.

**Fix.** A question names the nodes that have not answered for a second, and the answer gives the addresses that those last gave themselves. They are tried beside the others, and the certificate still decides who has answered.
A keeper that waits for a silent one also asks one other listed node every 2 s, so it is enough that any listed node has stayed.

That alone still hung in 3 of 8 runs where two keepers swapped addresses while the leader ran on: without a quorum it gave both a view with the former addresses. So a keeper that a view has placed is also asked, as a twin, where it was seen.

**Test.** `Surveys.*`, and the case `keepers/two_moved_keepers_never_meet`. Also tried on the real programs: two keepers swap addresses while the third runs on, as leader or not, and all three keepers of four machines move.

**Cost.** A few bytes in each question. **Left.** If no listed node runs at its listed address, `cluster.toml` must be brought up to date. A node that waits for another to found still says only that the records are restarting.
