# queues-3: two names that nobody answered for delayed every dial

**Found** by a model, by reading, in a review of the network.

**How it showed.** While the lookups of two dead nodes' names hung, a node reached no other that it had to dial, even by a numeric address.

**Cause.** Two threads did all lookups.

**Fix.** Each dial's lookup has a thread of its own. A peer has at most one at a time.

**Test.** `Network.NamesThatNobodyAnswersForDelayNoOtherDial`.

**Cost.** A short-lived thread for each dial.
