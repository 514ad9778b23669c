# Derivatives of a cell model: duals whose type lists their inputs

## The problem
A model's author writes one forward step, and the built-in model must lose no speed by it. The reverse pass
needs the transposed Jacobian of 2 states and 6 parameters for Mitchell-Schaeffer, and of 19 and 17 for ten Tusscher.

## The options
- **Dense duals**, as in Ceres: one number type, but 36 derivatives for every operation of ten Tusscher. The
  compiler may not drop a product with zero in IEEE arithmetic.
- **A reverse mode with a tape on the stack**: one number type and the fewest operations, if the optimiser removes
  the whole tape. We did not want speed to rest on that.
- **Duals with a bit mask of inputs in their type.** A gate depends on the voltage and itself, so it carries two
  derivatives. The price is that authors write `auto` for `T`.

Only the third was built.

## What it gives
On a busy Xeon, ns for a cell-step, from `bench_kernel`:

| model | forward | reverse | gradient, in forward runs |
|---|---|---|---|
| ten Tusscher | 120 | 191 | 3.6 |
| Mitchell-Schaeffer, on a block that needs no tiles | 2.1 | 4.2 | 4.1 |

Ten Tusscher's five kernels compile in 10 s for each wide instruction set and 20 s for the portable one. Under the
address and undefined-behaviour sanitizers they took 124 and 186 s, until the checks that pin temporaries to memory
were switched off for these files; the AVX-512 build then took 8 s.

The tangent uses the same duals with one direction, and so does not form the Jacobian. The inner-product test
therefore compares two different computations, and central differences check the rules that they share.

## Is ten Tusscher right?
We compared its 19 rates with those of the epicardial cell in fenics-beat 0.1.1, at the 11,290 states that LSODA
visited in one action potential. Each agreed within 3e-8 of its largest value, except potassium's within 1e-5,
which is the rounding of our finite difference on 137 mM. A unit test keeps five points of that solution.

## exp and log
SLEEF's FMA functions need the instruction even in their scalar form, so the portable build could not give their bits. We use
its "cinz" functions, which use no FMA and promise the same bits everywhere. They took 41% of ten Tusscher's
gradient, so that model [now has its own](ten-tusscher-speed.md). The table above is from before that.
