# manuals-8: a sound second site was called too weak

**Found** by a model working as a tester.

**How it showed.** Two true sites lay 8.5 mm apart. The field was within 1%, but the verdict called the later one too weak, and took all trust.

**Cause.** A site has lingered if its front takes twice as long to reach the inner shell as from there to the distant one. The other site's front came to the distant shell first, which cut that yardstick from over 3 ms to 0.5.

**Fix.** The yardstick is at least twice the time from the inner shell to the outer one, and at least 1.5 ms, which is a speed of about 1 m/s (`fit/site_fronts`). The case's delays were 1.1 to 1.7 ms. Those of the weak sites in the tests were 3.4 to 16 ms. A site that passes now goes on to the trial with halved stimuli.

**Not chosen.** The time to the outer shell, scaled by the distances, is no yardstick. A wall near the case's site cut it from about 1 ms to 0.28, and a lingering front speeds up, so true weak sites would pass.

**Test.** `test_a_sound_site_has_not_lingered_if_another_front_comes_close`, and `manuals/sound_second_site_is_called_too_weak`.

**Cost.** A site that is late by under 3 ms is left to the trial.

**Left.** In very slow tissue a sound site takes over 3 ms to the inner shell. A wall and another front together could then still cut both times.
