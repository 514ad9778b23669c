# CellML files become plug-ins through a graph of terms

## The problem
Published cells come as CellML. A plain translation runs, but its gradients can't be trusted: a trial found Courtemanche's 19% off a wide secant because two rates jump,
and the slope of `x / (exp(x) - 1)` came out as 82 for -0.5 near 0.

## The design
Myokit reads the file. Its formulas become one graph with folded constants, in which a variable's name and place no longer matter. Each trap is then one rule on that graph.

| trap | the rule | what was not built, and why |
|---|---|---|
| 0 / 0 | In each product, cancel a root that a numerator and a denominator share, if each is a line or an exponential of the voltage | Matching the formula's shape. ToR-ORd's two factors lie in different variables, and Courtemanche also has the quotient upside down |
| jumps | Bend each side half way to the other, as the built-in ten Tusscher cell does | Mixing the two formulas. That uses each outside its range, where the usual rate of `j` turns negative |
| gates | A state whose rate is affine in itself, unless it and another feed each other | Two patterns, which found 15 and 26 gates. This finds 13 and 28: Courtemanche's `u` and `v` enter their own limits |
| the step | Follow one cell in Python, and halve the step until its repolarisation stays | One fixed step. Grandi's and Shannon's cells need 0.005 ms |

## Results
One cell's time from -30 mV up to -70 mV down, against Myokit's CVODE at 1e-9. The gradient is by `sigma_l`, on a sheet of 48 x 32 cells, against a secant over 1% each way.

| cell | Myokit | adhex, with its default step | the gradient is off by | the import's processor time |
|---|---|---|---|---|
| Luo-Rudy 1991 | 327.73 ms | 327.63 | 0.22% | 26 s |
| Courtemanche | 303.68 | 303.21 | 0.11% | 56 s |
| ToR-ORd, endocardial | 254.33 | 253.88 | 0.31% | 225 s |

The converter alone was run on all 79 files of the public repository Chaste/cellml. It converts 63, and its own trial of each repolarises within 0.7 ms of Myokit's. Only the three above were compiled.
It refuses 16: nine as too stiff, two with 67 states, two whose "mV" start at 0, one for `acos`, one for the time, and Ramirez's, which does not repolarise in the trial. We did not find out why.

Exponential steps for stiff Markov chains were left out. They don't conserve the chain's sum, and where a step is far too long, half of it may be just as wrong, so the trial could not vouch for them.

## Wrong guesses
- The first search for remaining jumps compared the two sides a step before and after the branch changed. It named rates that had been joined. It now halves that step down to the edge.
- Maltsev's cell guards its quotients by replacing the voltage, which hid them. They are sought again once the guards are gone.
