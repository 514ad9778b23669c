# queues-6: a user's requests could take a node's memory

**Found** by a model, by reading, in a review of the guards.

**How it showed.** Under `ulimit -v`, the header of a large request ended the node. And a request for arrays that held only nils took 24 times its size, up to 24 GiB.

**Cause.** The room for a request is set aside at its header, and nothing caught the failure. The decoder bounds each array, but not their sum.

**Fix.** Only that connection is closed. The entries of a request for arrays are counted before it is decoded.

**Test.** `FramesDeathTest.*`, and `ClientCalls.ARequestOfMillionsOfEntriesIsRefusedBeforeItIsDecoded`.

**Cost.** None.
