# A fit's default objective, and its minimisation

This replaces the default weights of [regulariser-weight.md](regulariser-weight.md), which now serve only `regulariser = "smoothness"`.

## The problem
Those weights were chosen by the residual and by one planted scar. Scored by the field, on uniform tissue with 0.2 ms of noise, a
default fit gave 0.45 to 2.5 times the truth. In healthy real ventricles its least cell was 0.07 of the truth. It held on none of seven
small cases with noise, a clock, a low guess or a scar.

## The objective
It comes from a study in Python, which minimised through an eikonal surrogate. The figures of this section are that study's; they were
read, not run again.

| option | result |
|---|---|
| total variation rounded at 0.003 /mm, with weight = 0.5 noise x spread x radius / sqrt(count) | 59 of 60 new cases. The seven hold for factors from 0.3 to 2, and fail at 0.1 |
| the weight by cross-validation, GCV, or discrepancy with the true noise | as good (error on smooth fields 0.21 to 0.22, against 0.23), for 9 to 45 solves |
| discrepancy, with the noise estimated from neighbours | one uniform sheet came out at 0.67 to 2.13 |
| edges reweighted to cost less | no better on scars, and worse on a smooth field (0.29) |
| no smoothing between electrodes | a Dice of 0.72 on the ventricles, against 0.89 |

Changed from the study:
- It is the change from the first guess that is smoothed, so a guess keeps its edges and a continued fit starts where the last one ended.
- The study smoothed by explicit steps, whose number grows with the square of the width in cells. Four implicit steps by Chebyshev's
  iteration grow in proportion to it, and share their code with the preconditioner.
- Fibres keep their quadratic term. Their weight follows the data only within the range of the fixed ones, since true fibres turn across
  every wall. That ceiling was reasoned, not measured.
- Traces have no noise in ms and no spread, and keep the fixed weights.

On `bench/sparse_electrodes.py --seed 1`, the field's error fell from 0.28 to 0.85 with the fixed defaults to 0.16 to 0.68. It rose in 5 of
the 25 cases, all with an electrode for 10 cells or more: by 0.03 to 0.18 on smooth fields, and by 0.03 on a patch.

## The preconditioner
The study used the Hessian's diagonal on an octree, with 4 to 8 extra gradients of random residuals. That needs sums over boxes across
blocks. I tried instead L-BFGS whose first estimate is the inverse of M + L, where L is the regulariser's lagged stiffness, solved
roughly by Chebyshev's iteration. It needs ghost fills alone. The trials were in Python, on the study's surrogate.

The loss after 10 / 20 / 45 steps, on a sheet with a scar (least 0.0320) and on a drawn case with a scar (least 0.1525):

| M | pairs | the first | the second |
|---|---|---|---|
| one number, the RMS of the pairs' y / s | misfit's y, plus L s | 0.093 / 0.040 / 0.0324 | 0.41 / 0.24 / 0.158 |
| one number, s.y / s.s | the same | 0.079 / 0.037 / 0.0322, with 67 gradients | 0.49 / 0.25 / 0.159, with 78 |
| for each cell, the existing 1 / D of the misfit's pairs | the same | 0.050 / 0.033 / 0.0320 | 0.21 / 0.160 / 0.1525 |
| for each cell, 1 / D of the whole loss's pairs | the whole loss's y, across changes of the weight | 0.051 / 0.033 / 0.0320 | 0.21 / 0.161 / 0.1525 |
| half of that | the same | 0.046 / 0.033 / 0.0320 | 0.22 / 0.162 / 0.1525 |

I had expected that the misfit's slopes must be stored apart, because the weight falls several times over in the first ten steps and
spoils y. It made no difference, so the stored iterates are as they were. M is 0.7 / D, between the last two rows. Twice the sweeps
gained nothing, and neither did a rounding that began at 0.1 and shrank. A step took 12 to 50 sweeps. In the engine all of the
optimiser's work was 5 to 15% of the threads' busy time on three small sheets.

The weight is renewed at every iteration. A trial is compared at the weight of the iteration that it left, which costs nothing, since
the penalty is in proportion to the weight.

## When to stop
A gain of a millionth in five steps took over 100 steps, long after the field had stopped changing. At 3e-4, 5 of 8 scars met the limit
of 50 iterations, with a Dice of 0.95 or more. It is now 1e-3. With 0.05 ms of noise the loss still falls by over 0.5% in five steps at the
limit, and the verdict then says that the limit was reached.

## Whole fields first
One BFGS step uses the curvature spread^2 / 4, which follows from times going as conductivity^-1/2. So a right guess costs no evaluation.
Nothing in the course may depend on `iterations`: a stopped fit must equal one that was limited to as many. My first version gave the
shifts a third of them, and broke that.

At first the fibres were held during the shifts. A wall whose fibres lay at 45 degrees to the guess then came out isotropic, where fibres
have no gradient. After 30 iterations their median error was 6.5 degrees, against 2.4 with no shifts at all. So the shifts now include
one rotation of all fibres, whose derivative, the sum of f x slope, does not depend on their signs. That wall now converges in 22
iterations, to 0.6 degrees. With the fibres through the wall, the error fell from 81 to 0.7 degrees; for that the ratio at which whole
fields count as crossed also went from 1.1 to 1.03.

## Fibres across the fast direction
A guess at right angles to the truth is a saddle for the fibres, and the conductivities exchange their parts instead. Forbidding
sigma_t > sigma_l would only end at isotropic tissue there, so I did not try it. The fit turns crossed fibres instead, which is exact on a sheet.

## A scar's lone electrode
On real ventricles, ten scars gave a mean Dice of 0.82. The two poor ones, 0.66 and 0.44, were the only fits that set an electrode aside.
Forward runs showed that in each one electrode was 36 ms later than its neighbours' median, where a front takes 43 to 45 ms between
neighbours. It passed the screening at first; presumably it failed once the neighbours were fitted, and agreed. Now a point where the
conductivity is below 0.86 of the points' median may differ by the whole crossing time, as in the study. Those two fits then set nothing
aside, and gave 0.84 and 0.91 in 28 iterations. The other eight and the healthy hearts had set nothing aside at their end, and were not
run again. The 60 drawn sheets were, and all still hold.
