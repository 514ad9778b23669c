# A job is settled once

## The problem
A job was worked out again whenever something was derived from it. Each of these was reproduced by a small script:

| what was worked out again | seen |
|---|---|
| the backward pass read the caller's dictionary | a gradient of -89.97 for -45.24, when a loop edited the job |
| the grid, after an array had replaced the image that placed it | a continued fit went from the true 0.2 S/m to 0.02; `value_and_grad` gave 34 for 0 |
| the step's limit, as the least over blocks of 2 / (4 L + S) | `dt` was 0.059, and 0.049 in one block |

A result also named neither its inputs nor its settings.

## The choice
The record of a job is a job file: the user's keys with the grid, the step and the defaults written in, and a hash for each array.
It travels in the `Job`, so whoever fetches the result gets it. Python's functions write the same grid, step and hashes into their own copy.
L and S are each gathered over the whole job before they are added. With these, the three scripts give -45.24, 0.2 S/m, 0 and 0.049.

The other options were weighed and not built.

| option | why not |
|---|---|
| Rebuild the user's files from the cluster's pieces | Each kind of input would need an inverse of its cutter, and `adhex run` keeps no pieces. `adhex rerun` submits the stored job itself |
| Hash the pieces, which costs nothing more | Users can't check a file against it, and it leaves out wavelets and receivers |
| SHA-256 of each file | The hash guards against mistakes. XXH3 is already linked and is far cheaper on files of many gigabytes |
| A function copies its input files | It would hold gigabytes for each function. A changed file is refused instead |
| The leader's clock for the date | Nodes have no wall clock, so that the simulator can replay them |
| The regulariser again in Python | It would be a second copy of the fit's. A function gives the misfit, and refuses a fit that names a regulariser |
| NaN by default for unreached cells in JAX and PyTorch | The engine's own loss uses the run's duration there, and a loss written in JAX would no longer equal it |

The date and the folder are left out of the checksum by which a key knows its job. Otherwise no retry would be the same job.

`dt` that follows each evaluation's fields would make a function jump, so it is fixed when the function is made. Doubts about the
fields judge its first evaluation alone, since a line search goes to the bounds at once.

## Wrong guesses
- A fit's function first passed on `held_out` alone, and so missed the fit's clocks, gains and paced cells. It now submits the fit
  itself, without its unknowns.
- A made-up recording first let bounds set the step of a forward job. That refused acoustic jobs, whose recordings can't be a number.
- The first test of the step's limit expected the formula to 1e-15. It is met to 1.7e-14. The test now asks for equal bits across
  blocks and rounds, and for the formula to 1e-12.
- Stated hashes were at first checked for arrays in memory too. Those are named after their key, so any new field would have been refused.
