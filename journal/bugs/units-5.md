# units-5: a job that gave way while it waited for a copy never got a turn again

**Found** in 0.6.0 by a model working as a tester. A job of 150 core-seconds waited behind one of 30,000, with all nodes back.

**Cause.** It was marked as idle, and only its next start cleared the mark.

**Fix.** The mark is cleared when a node returns, or when a paused job's cotangents come. It never outlasts a turn of 20 minutes.

**Test.** `OneAtATime.AJobThatGaveWayForAMachineGoesOnOnceThatIsBack` and `TurnRules`.
