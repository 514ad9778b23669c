# reruns-1: the end of a fit's trust is one long stretch with no save

**Found** by a model that ran the earlier bugs' long cases, and traced by another.

**How it showed.** `saves/coarse_trust_is_never_saved` stopped at an assertion about its own setup. With that mended, the fit was still running after its three rounds in both runs. The one that was let go on ended in the fourth.

**The assertion** was outdated. The case's stimulus is weak, so since [pulls-3](pulls-3.md) a second search comes before the trust, which is evaluation 11 and no longer 5.
The case now demands that no evaluation follows the one that it takes for the trust, and that its second fit gets there. It waits for that in proportion to the first fit's time. Its job, faults and verdict are as before.

**Cause.** Of the trust's 4.0 core-seconds, 1.95 lie after its last save: the last probe, the rating's blurs and `check_rims`. A probe takes 0.3, and a forward run of that job 1.6.
A round has 2.4, of which a restart takes some, so whether one suffices is chance. [recovery-6](recovery-6.md) had left this stretch. By reading, most of it is now the blurs of [caveats-1](caveats-1.md), which are on the fine grid.

**A first cure** was a save between the rating and the checks, which [the fit's phases](../fit-phases.md) made easy. The case then held in one run of three. The check of the walls alone takes 1.5 to 1.9 core-seconds,
and a round of 2.2 to 2.7 must also pay for a node's start and the job's loading. A quicker blur would only have moved that limit: its sweep is about 70% of the check, and a fit blurs once more for each beat.

**Fix.** The check of the walls is a phase, with a step for each axis of each beat and one for the beat's regression. A step is one or two blurs, about as long as a probe. It is saved unless the last save is still under way, or the disks have no room to spare.

**Left.** The checks of durations and the search for a window's lead are still one step each.

**Test.** That case, and `Phases.AFitGoesOnFromEverySaveOfEach`.
