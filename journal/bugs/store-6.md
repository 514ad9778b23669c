# store-6: five minutes after a sweep was queued, no leader lasted

**Found** by a model, in a review of the store under stress.

**How it showed.** With 300 queued jobs of 512 blocks and 16 maps, there were 22 leaders in 111 s, from the moment at which nodes first asked whether their inputs were garbage.

**Cause.** `NamedInputs` hashed every block of every input of every live job in one turn. The count died with the leader, so the next began it again.

**Fix.** It hashes one array or decodes one result in a step, in [slices](scale-1.md), and a new job's inputs too. Live jobs come first, so one that ends meanwhile is found among the results. Nothing counts as unnamed from half a count, or while a new job waits to be hashed. The keys lie in a few thousand sorted vectors, since freeing a set of millions would be a long turn too.

**Test.** `Crowds.TheInputsOfALongQueueAreCountedInTurnsAndNoneIsFreedMeanwhile`, and the case `queued_inputs_depose_every_leader`.

**Cost.** Only 78 bits of a key are kept. A collision keeps a piece of garbage, and frees nothing.
