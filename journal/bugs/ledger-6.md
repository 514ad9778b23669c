# ledger-6: one cut link held a drain

**Found** by a model that tested the core against its promises. Another had seen the warning stay beside a cut link.

**How it showed.** A node that could not reach one of three others was never drained, though all three had its pieces. `status` said that they lacked copies.

**Cause.** Repair believed only the confirmations that it got itself.

**Fix.** If a member is silent, one that did confirm is asked to get all the confirmations in its place. They are the same offers, so a surplus copy still goes only after three others were read. A third copy no longer waits for a member that has just been silent. Ending the drain at two copies would have been simpler, but would have left the warning.

**Test.** `Copies.OneCutLinkHoldsNeitherADrainNorAWarning`, and the case `cut_link_holds_a_drain`.

**Cost.** One more call for each such piece.
