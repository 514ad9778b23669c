# lab-9: with a short step, cells "carried no front"

**Found** by a model that did a researcher's work on real hearts.

**How it showed.** `aliev-panfilov` with velocities was refused at a step of 0.002 ms or less.

**Cause.** The trial cable gave up after 50,000 steps, and that counted as a front that stops.

**Fix.** It runs until its front arrives or stops. Below a 400th of the upstroke's time it runs at that step and at twice it, and draws the line through both to the job's own.

A cable also ends once a voltage is not finite or all are back at rest, and no fine cable starts that could not finish. Checking a ten Tusscher fit with `g_kr = 1000` took 20 s on a loaded machine, and now takes 4.

**Test.** `test_a_short_step_has_a_velocity`, and the case `short_step_has_no_velocity`.

**Cost.** Conductivities at such steps move in their fourth digit.
