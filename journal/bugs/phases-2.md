# phases-2: a fit that is stopped in its trial of a filter says "Converged"

**Found** by a model working as a tester, in 0.6.0.

**How it showed.** Such a fit had 0.58 of the true conductivity, and 87% of its cells false and trusted. No word told of the stop.

**Cause.** Each trial had its own rule for a stop. That of the signals spoke only of untried offsets, and kept the trust even then.

**Fix.** `leave_open` in `driver/phases/side_search` is the one rule: the verdict fails, names the question, and nothing has trust. It serves the starts, the clock, the filter, the direction, the stimuli and the window. That holds for a stop in the first 12 iterations too. A stopped rival no longer competes, since one could replace a finished search by the first guess.

**Test.** `Phases.AStopInAnyTrialLeavesItsQuestionOpenAndNoTrust`.

**Cost.** A fit that is stopped with a trial due has no trust, where it had some. A stopped rival's iterations are lost.
