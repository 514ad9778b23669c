# Two fits shared one machine beside three idle ones

**Found** by the simulator, in seed 6 of `ClusterArchives.NothingThatItWasSaidToHaveIsLostAndNoIdRecurs`. After two faults both fits lay on one node, and missed the test's half hour by 20 s.

**Cause.** `Placer::better` planned on the job's own nodes together with the free ones. For so small a job, four nodes were slower than one shared node, so it stayed. Our first guess, that the fit's new checks had made it too slow, explained only the last few percent.

**Fix.** It also plans on as many nodes as the job has, without those that it shares.

**Test.** That seed, which fails without the fix. Nobody has shown it on real nodes.
