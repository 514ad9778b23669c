# engine-1: `stop` returns the first guess

**Found** by a model working as a tester.

**How it showed.** A fit to an ECG had saved iteration 154, with a loss of 0.138, and was trying the opposite direction. After `stop`, its result was that rival's first guess, with a loss of 0.219.

**Cause.** The more upright search won unless it was clearly worse, even if it had been stopped at once.

**Fix.** Only a rival that has decided competes: see [phases-2](phases-2.md).

**Test.** The tester's case `stop_returns_the_first_guess`, which now returns iteration 154.

**Cost.** A stopped rival's iterations are lost.
