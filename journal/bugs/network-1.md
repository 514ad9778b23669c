# network-1 and network-2: a link that half works

**Found** by a model, in a review of the network.

**How it showed.** A link that reset each connection after 40 KB got a sound job refused. One that lost long packets stopped a job for ever, once the silence limit was over 3 s.

**Cause.** Any byte from a peer counted as progress, even the address with which each new connection begins. After 2,000 repeats the router gave up and blamed the job, naming no peer.

**Fix.** A message that its sender still says was sent, a whole limit after it first said so, is a silence of that link. The answer travels behind the message, so a slow link never looks like that. So is a peer that is heard, but answers no question about ghosts for twenty limits. Such a link raises no false alarm when it passes its probe, and its ends are kept apart as soon as it has ended an epoch, for 20 s and fifteen limits. A link's strikes are remembered as long; before, a large limit let them lapse between two epochs. A new connection's address no longer counts as hearing from the node.

**Test.** `TimedFaults.ALinkThatLosesAllGhostsCostsOnlyTime`, `TimedFaults.SoDoesOneThatLosesTheQuestionsToo`, and the cases `resets_refuse_a_job` and `black_hole_on_one_link`. `ALastingFaultOnTheWireIsAbsorbedOrRefused` expected a failed check of a message that never arrives. Its successor requires no result, and the names of the link's ends. An altered message must still fail a check.

**Cost.** A job that needs both ends of such a link waits, and tries again about once a minute.

Left: a link that resets only now and then slows a job down and is not avoided. Connections still end after 1.5 times the configured limit, not the one in force; what they lose is sent again.
