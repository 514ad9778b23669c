# reruns-1: the end of a fit's trust is one long stretch with no save

**Found** by a model that ran the earlier bugs' long cases, and traced by another.

**How it showed.** `recovery/coarse_trust_is_never_saved` stopped at an assertion about its own setup. With that mended, the fit was still running after its three rounds in both runs. The one that was let go on ended in the fourth. It is open, and no fix has been tried.

**The assertion** was outdated. The case's stimulus is weak, so since [pulls-3](pulls-3.md) a second search comes before the trust, which is evaluation 11 and no longer 5.
The case now demands that no evaluation follows the one that it takes for the trust, and that its second fit gets there. It waits for that in proportion to the first fit's time. Its job, faults and verdict are as before.

**Cause.** Of the trust's 4.0 core-seconds, 1.95 lie after its last save: the last probe, the rating's blurs and `check_rims`. A probe takes 0.3, and a forward run of that job 1.6.
A round has 2.4, of which a restart takes some, so whether one suffices is chance. [recovery-6](recovery-6.md) had left this stretch. By reading, most of it is now the blurs of [caveats-1](caveats-1.md), which are on the fine grid.

**A cure** would save between the rating and `check_rims`. That needs a flag in `Ending`, and other names for the saved trust, since `check_rims` lowers it and a kept name never changes its bytes.

**Test.** That case, which is expected to fail. On 0.2.0 it still shows recovery-6, with no save in the trust at all.
