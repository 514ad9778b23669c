# manuals-8: a sound second site was called too weak

**Open.** **Found** by a model working as a tester.

**How it showed.** Two true sites lay 8.5 mm apart. The field was within 1%, but the verdict called the later one too weak, and took all trust.

**Cause.** A site has lingered if its front takes twice as long to reach the inner shell as from there to the distant one. The other site's front came to the distant shell first, which cut that yardstick from over 3 ms to 0.5.

**A failed attempt.** The yardstick is at least twice the time from the inner shell to the outer one, and at least 1.5 ms, which is a speed of about 1 m/s (`fit/site_fronts`). The case's delays were 1.1 to 1.7 ms. Those of the weak sites in the tests were 3.4 to 16 ms. A site that passes now goes on to the trial with halved stimuli.

**Not chosen.** The time to the outer shell, scaled by the distances, is no yardstick. A wall near the case's site cut it from about 1 ms to 0.28, and a lingering front speeds up, so true weak sites would pass.

**Why it was undone.** It caused [tines-5](tines-5.md), a wrong answer, which is worse than this false alarm. A sound fix would raise the yardstick only where another site's front came first.

**Test.** `sites/sound_second_site_is_called_too_weak`, which is expected to fail.
