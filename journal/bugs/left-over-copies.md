# left-over-copies: a step showed as saved while a later beat's pieces had one copy

**Found** by a model, by reading. It was first left as costing only time, but it breaks the promise that a shown step has all that it needs on two machines.

**How it showed.** Beats are saved side by side, and a node is lost. With fewer threads the job goes on with the first beat, and its saves name the other beats' pieces as left over. Those saves were shown at once, though the lost node had held one copy of those pieces. If the other copy was then lost, the job also gave up the saved step of the beat before.

**Cause.** The leader looked up only the save's own manifest. And the driver knows a missing item only by its name, such as `adjoint`, which both beats have.

**Fix.** The leader looks up the left-over items too, and spares them while that save stays shown. If a piece of a left-over beat is missing, only that beat begins again.

**Tests.** `Endings.NoStepIsShownWhileABeatThatItLeftOverHasOneCopy` showed step 64 for 32, and `Teams.TheLossOfALeftOverSaveCostsTheBeatBeforeNothing` went back to the first beat's start. The simulator's audit had the same gap, and now checks those pieces too.
