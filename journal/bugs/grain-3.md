# grain-3: a given lead field's constant part cost a gradient its digits

**Found** by a model that tested the numbers.

**How it showed.** The field of an electrode 400 mm away, given as an array, left a gradient 6.1e-12 from `--reference`. Distant bipolar leads gave 3.8e-12.

**Cause.** `K` is blind to a constant only in exact numbers. In reverse, a bipolar lead's two fields were rounded before they cancelled. The reference added that large seed to the adjoint before it applied `K`.

**Fix.** A given field of one sign loses its least magnitude over the simulated cells (`setup/cutters/lead_constants`). The fields times their seeds are summed in two doubles. The reference conducts the seed by itself, as the engine does.

**Test.** `tests/band/test_near_signals.py`, with constants of up to 100 and with bipolar leads.

**Cost.** The client reads each given field twice.

**Left.** [digits-6](digits-6.md), which is fixed.

**Wrong guesses.** With the same bits as the reference ([grain-1](grain-1.md)) the case held already. But a constant of 100 still left 2e-11, so it has to go.
