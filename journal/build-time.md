# The first build's time

## The problem
`./run build` took 19 processor-minutes at dd6227b, and should take half. The program has since grown past 400 source files. All figures
are user and system time on a Zen 4 guest under a load of 60 to 100 unless they say otherwise.

## Where it went
Fourteen files drawn at random, and one of the dearest, each compiled once in each way:

| | seconds |
|---|---|
| as built, at `-O2` | 67 |
| only parsed and instantiated (`-fsyntax-only`) | 43 |
| `-O1`, with the standard headers and fmt precompiled | 50 |
| `-Og`, likewise | 48 |

That is about 28 minutes for all. We had suspected msgpack, Asio and the kernels. But only 26 files include msgpack and 7 Asio, while
340 include fmt, and all kernels in their three builds take one minute. Two thirds of the time was the front end, which does the same work
again in each file. So a precompiled header and less optimisation together save only a quarter.

## A unity build, by folders
We first turned it down, for three reasons. Each has an answer.

| objection | answer |
|---|---|
| CMake's batches of 16 shift with each new file, and so do the clashes between unnamed namespaces | A unit is a folder. There were 33 clashes; several were one helper written twice |
| A clash that is no error changes which overload is called | `tools/check_names.py` refuses any name that two files of a folder define, and the tests run on the unity build. It reads the text, so it can't see a name that hides a header's; the two of those were errors |
| An edit recompiles many files, and clang-tidy needs single ones | `-DADHEX_UNITY=OFF`, which a build folder keeps. Lint configures a folder of its own, which also shows that each file compiles alone |

Processor-minutes for `./run build` in fresh clones, with empty compiler caches:

| | dd6227b | unity build |
|---|---|---|
| at the same time, under a load of 60 (1cd8884) | 16.6 | 10.2 |
| one after the other, under a load of 15 to 40 (457a5b4) | 17.6 | 9.6, 10.2 |

That is 0.55 to 0.61 of dd6227b's, so the half is missed. `pip install git+URL`, which also builds the Python module, took 11.1.

The vector kernels have their own options, so they are still compiled alone. A gradient, a job of 256 small blocks and a fit gave the same
digests in both kinds of build. On one thread the gradient took 4.9 to 5.2 s in the unity build and 4.9 to 5.3 s in the other, in eight pairs.

## What is left
More than half of a unit's time is now code generation, spread over 35 units of up to 32 s. Seconds for three cold ones:

| | `app` | `leader` | `etcd` |
|---|---|---|---|
| `-O2` | 31.9 | 15.2 | 24.9 |
| `-O1` | 26.7 | 12.0 | 19.5 |
| `-Os` | 28.0 | 12.8 | 21.0 |
| `-O2`, collecting garbage only from 900 MB | 31.3 | 13.3 | 23.8 |
| only parsed and instantiated | 12.3 | 6.6 | 6.9 |

`-O1` for all cold layers would save about 40 s, and slow the leader of a large cluster by an amount that we have not measured. Units of
several folders would share more, but the largest already takes 1.6 GB and sets the time on many cores. We took neither.
Precompiling the standard headers and fmt no longer helps: six units took 60 s with and without it.
