# clinic-8: velocities ignored a paced state

**Found** by a model working as a tester.

**How it showed.** An S2 beat with `velocity_l = 0.55` ran at 0.399 m/s, and a fit to it wrote 0.559.

**Cause.** The conversion tried only the model's own initial state.

**Fix.** A front is also tried in each beat's typical state: of some hundred cells that are not excited, the one at the median distance from rest. If its speed differs by over 2.2%, a job in m/s raises the doubt `rested-velocity`, and a fit in S/m writes no velocity. A job whose `initial_from` names one in m/s gets a note instead, since it must equal one long run.

**Test.** `test_tired_cells_are_doubted_and_change_no_conductivity`.

**Cost.** A job in m/s that starts in tissue which is still recovering must accept that doubt.

**Failed attempt.** Converting for the beat's own state hid restitution, and made a fit and its prediction differ: see [columns-4](columns-4.md).

**Left.** A refractory patch that is under half of the unexcited tissue is not seen. Trying every cell would doubt any stimulus given as a smooth initial voltage.
