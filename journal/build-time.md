# The first build's time: measured, and not yet cut

## The problem
`./run build` took 19 processor-minutes at dd6227b, and should take half. The program has since grown to 381 source files. All figures
are user and system time on a Zen 4 guest under a load near 100, which inflates them.

## Where it goes
Fourteen files drawn at random, and one of the dearest, each compiled once in each way:

| | seconds |
|---|---|
| as built, at `-O2` | 67 |
| only parsed and instantiated (`-fsyntax-only`) | 43 |
| `-O1`, with the standard headers and fmt precompiled | 50 |
| `-Og`, likewise | 48 |

That is about 28 minutes for all. We had suspected msgpack, Asio and the kernels. But only 20 files include msgpack and 7 Asio, while
340 include fmt, and the smallest in the sample took 1.4 s. Two thirds of the time is the front end, which does the same work again in
each file. So a precompiled header and less optimisation together save only a quarter, and would have to leave the hot files out.

## Unity builds
`-DCMAKE_UNITY_BUILD=ON` with batches of 16 took 8 minutes, but about ten batches failed and so generated no code. We expect 10 to 12.
It is the only option that can halve the time.

We did not take it. Compiling each folder as one file showed about 30 clashes between names in unnamed namespaces, and each new file
shifts the batches. A clash that is no error changes which function is called, so the tests would have to run on the unity build, while
clang-tidy needs a second folder that lists the single files. An edit would recompile 16 files.
