# `verify` looks for a jump first, and only then takes a wide difference

## The problem
Many published cell models switch between two formulas at some voltage, and the formulas do not meet. The loss is then a staircase, with a stair wherever a cell takes that branch one step sooner.
The gradient is exact for one stair, and `verify`'s differences of 1e-6 stay on it, so all tests held. A model that converted Courtemanche's cell to a plug-in found its gradient 19% off a wide difference, and ToR-ORd's 1.2%.

## Options
Only the last was built.

| option | verdict |
|---|---|
| a wide difference in every `verify` | No. Sound losses are not smooth over 1% either: a front may block, or reach one more cell. It would also name no cause |
| fail every model whose step jumps | No. The published ten Tusscher cell jumps, and in the job below that costs 0.08% |
| **find the jump in one cell, and if there is one, measure what it does to this job** | Chosen. A smooth model has no further run, and can't fail |

`model/jumps` follows one excited cell for the job's duration. It halves each stretch of that path on which a state's change is not linear. A bend or a kink shrinks with the stretch, and a jump does not.

## Results
Each is a sheet of 24 x 20 cells for 40 ms, differentiated by both conductivities. The Taylor test held in all, to under 1e-9 where it was read.

| model | named | the wide difference is off by | |
|---|---|---|---|
| FitzHugh, with a jump of 0.1 per ms | v at v = 0.3 | 41% | fails |
| the same, with 0.0005 per ms | the same | 0.34% | holds |
| ten Tusscher as published, as a plug-in | h at v = -40 | 0.08% | holds |
| FitzHugh, and both built-in cardiac models | none | not taken | holds |

The Courtemanche and ToR-ORd plug-ins were not at hand, and were not tried. A jump that one cell does not meet is missed: at other values of a field, or only under a neighbour's load.
