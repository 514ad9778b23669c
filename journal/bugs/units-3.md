# units-3: only the first in line could end a turn

**Found** in 0.6.0 by a model working as a tester. A far shorter job waited behind any long one that waited.

**Cause.** The scheduler looked no further than the first, even if that got no room.

**Fix.** Later jobs then ask for turns. One that gets a turn goes first in line. The job that it has passed may stop it at once, unless it is far shorter.

**Test.** `OneAtATime.AFarShorterJobPassesALongOneThatWaitsAndRunsToItsEnd` and `TurnRules`.
