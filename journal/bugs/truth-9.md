# truth-9: a sample that blows up loses the finished fit

**Found** by a model working as a tester, in 0.6.0.

**How it showed.** With a stimulus of amplitude 14 to 18, a fit whose own search had ended was refused as one of its samples was planted or fitted.

**Cause.** Only the trial of the stimuli caught a blow-up, and not while a beat was open. The design review had suspected both.

**Fix.** Every side search runs through `attempt`. `Evaluator::give_up` ends the open beat as a dense rerun does, and drops its evaluation. A trial that fails is left open, as in [phases-2](phases-2.md). A member that fails is drawn again with other random numbers, and the verdict counts those. The fit gives its intervals up once as many have failed as it wants.

**Test.** `test_a_sample_that_blows_up_is_replaced` in `tests/outputs/test_open_doubts.py`, and `Phases.AFitGoesOnFromEverySaveThoughItsMembersBlowUp`.

**Cost.** At most twice the members. The remaining samples lack the tissues that blow up, which the verdict says.
