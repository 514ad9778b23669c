# clinic-8: velocities ignored a paced state

**Found** by a model working as a tester.

**How it showed.** An S2 beat with `velocity_l = 0.55` ran at 0.399 m/s, and a fit to it wrote 0.559.

**Cause.** The conversion tried only the model's own initial state.

**Fix.** It starts from each beat's typical state: of some hundred cells that are not excited, the one at the median distance from rest. The old rule then applies. If the speed is steady, the conversion is for that state; if not, velocities are refused and a fit writes none. A job that goes on from one in m/s keeps the rested conversion, since it must equal one long run. A fit never does.

**Test.** `test_a_velocity_is_that_of_the_beats_own_initial_state`.

**Cost.** A job in m/s that starts in tissue which is still recovering is refused, and told its conductivities.

**Left.** A refractory patch that is under half of the unexcited tissue is not seen. Trying every cell would refuse any stimulus given as a smooth initial voltage.
