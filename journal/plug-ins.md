# Models as plug-ins

## The problem
A researcher's model must run at the built-in speed, a job must not bring code, and two nodes must never compute one job with
different arithmetic. The options below were weighed by reading; only the chosen ones were built.

## What crosses the boundary
A plug-in could export a whole `Equation`, but would then hold its own copy of the steppers, or need the engine's symbols from a
program that has them linked statically. It exports what a built-in model compiles to: its names and a table of kernels for each
instruction set. It is linked with `--no-undefined`, which shows that it needs nothing of the engine. The Python package loads the
same file.

Those tables are plain structs, and a number for their version would have to be raised by hand. The engine and the plug-in each carry
a hash of the headers instead. That is too strict, since a changed comment calls for a rebuild, but a rebuild takes seconds and a
missed change would be a wrong answer.

## Its version is its file's hash
An author's own version string would be forgotten on the first small edit. A hash of the source misses the compiler. The file's hash
misses nothing but the shared SLEEF library, and asks only that builds be repeatable: paths are mapped away and the file is stripped.
A test builds one model from the build folder and from an installed package, in different places, and compares the bytes.

The file is read once, hashed, and loaded from a copy in memory. Loading it by its path would let the two differ, and a `cp` over a
mapped library would change the code under a running job.

## Wrong guesses
- We expected a job whose version no node has to wait. The leader refuses it and names the version, which is more use to whoever has
  forgotten to install it. The first test asserted the wait.
- A wrong slope does not fail the inner-product tests: the tangent and the adjoint come from the same slope, and agree with each other.
  Only the Taylor test catches it. The test's slope is 5% off in one term.
