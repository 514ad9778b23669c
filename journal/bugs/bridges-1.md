# bridges-1: blending a jump near rest made resting tissue lose its excitability

**Found** in 0.6.0 by a model that worked as a tester. In the cell of Bueno-Orovio and others, fronts took 9% longer.

**Cause.** A blend was judged only by one cell's duration, paced at once. It reached rest, where it lowered the sodium gate's limit.

**Fix.** A blend must also keep the resting voltage, and a front's time along a rested cable to 0.5%. Narrower blends are tried down to 0.4 mV, and then the jump is left, with a note. Five published models that have jumps kept their blends.

**Tests.** `test_a_blend_keeps_the_speed_of_fronts_in_rested_tissue` in `tests/models/test_cellml_traps.py`, and the case `models/jump_near_rest_tires_the_tissue`.
