# A voltage that peaks at the threshold

**Suspected** by the model that mended [the kinks](band-kinks.md), and built by another.

**How it showed.** A stimulus of 0.2 ms lifted one cell ahead of the front, and its neighbours pulled it back. We bisected the amplitude until the dense run just crossed.
At a tolerance of 1e-6 the sleeping run did not, and was not run again. That cell's time was **20 ms off,** and the gradient 1.4%.
At 1e-12 the two runs happened to agree in this job, but nothing made them.

**Cause.** The checks looked at crossings, and at the voltages after the last step. A peak just under the threshold leaves neither. A forward job did not look at one just over it, either.

**Fix.** The kernel also reports a cell that begins a step within reach of the threshold. If that step does not take it clear above, and the cell had not crossed earlier, the beat runs densely.
The reach is that of the kinks, and at least 1e-10 of the way from rest. An ordinary upstroke passes through it in one step, and a cell that repolarises has crossed before, so neither counts.

| what lost | why |
|---|---|
| look at the voltages once a period, outside the kernel | a peak at a stimulus's end is a corner, which two looks can't bound |
| count any step that ends within reach | that is every kink, so large forward jobs would be rerun for nothing |
| count it only if the voltage rose little in that step | at a corner it rises much |

**Cost.** One more instruction for a vector whose gate is switching. The others have none.

**A second miss lay beside it.** We then let the cell's eight neighbours lift it, so that its peak is smooth, with 1e-6 more amplitude than grazes. Both runs crossed in the same step, yet the gradient of that time was **2.0 bounds** off at 1e-12, with no rerun.
A time's slopes divide by the voltage's rise in its step, which is tiny there. Only the paths had a term for slow crossings, and plain tissue follows none. Our first two such jobs showed nothing, since they were lifted further ahead of the front.
The estimate now has a term for the slowest crossing that the loss pulls on, by its share of the gradient's peak. A rerun for any slow crossing would have been simpler, but a stimulus's edge or a scar may well have one.

**Test.** `tests/band/test_grazes.py`.
