# network-8: a replaced machine took its name back

**Found** by a model that reviewed the network.

**Seen.** Nodes were listed by host name, and a new machine got h3's. The old one booted and was admitted at once, and pieces went to both disks.

**Cause.** Two processes of one name were told apart only by the address that they state, and the same address counted as a restart.

**Fix.** A link's first frame, the leader's id and the binding of a name carry the machine too. A process on another machine is a twin until the name's holder is marked down, just as one at another address is.
Nothing is sent on a link that has led to a twin, and a twin's answer clears no suspicion.

Telling them apart by incarnation would have made every plain restart wait for that.

**Test.** `Twins.OneOnAnotherMachineIsATwinThoughItGivesTheBoundAddress`. **Cost.** A node whose machine has a new name after a quick restart joins up to one silence limit later.
