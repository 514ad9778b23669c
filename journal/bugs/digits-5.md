# digits-5: the import widened a switch until fronts were 22% too fast

**Found** by a model that tested the fixes of gradients. The fix of [public-1](public-1.md) caused it.

**How it showed.** A fast current opened by a sigmoid of 0.5 mV, which became 7.1 mV wide. A cable conducted at 0.545 mm/ms for 0.447, and unpaced tissue drifted from -85 to -67.5 mV.

**Cause.** A wider switch only had to keep the duration of one paced cell, which shows neither the threshold nor the rest.

**Fix.** It must also keep the voltage after 200 ms of rest within 0.05 mV, and a front's time along a cable of 24 cells within 0.2%. If no front arrives, nothing is widened. Courtemanche's, Lindblad's and Aslanidi's atrial cells are still widened, and their fronts move by under 0.001%.

**Test.** `test_a_switch_that_sets_the_speed_of_fronts_stays_as_it_is`, and the case `widened_switch_speeds_the_front`.

**Cost.** One to four seconds for each widening of a published cell. The steepest switches are tried together, so one that must stay keeps the others too. Such a cell gets a shorter step, or else the note on its slope.
