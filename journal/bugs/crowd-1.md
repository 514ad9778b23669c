# crowd-1: `stop` threw away a fit's finished search for a worse one

**Found** by a model working as a tester.

**How it showed.** A fit to times and signals searched from two starts. The first ended with a loss of 0.142. A `stop` early in the second returned that one, with 0.201.

**Cause.** The searches were compared by their last iterations' losses. That of the stopped one was of smoothed signals, which have less noise.

**Fix.** They are compared by the loss that each would report as its result (`driver/program_starts`). That also holds for a search that ends by turning fibres.

**Test.** `Signals.ASearchThatIsStoppedWhileItSmoothsThemGainsNothingByThat`, and `fits/stop_returns_the_worse_search`.

**Cost.** None.

**Left.** Activation times are compared on the points that both searches fit, but repolarisation on each search's own.
