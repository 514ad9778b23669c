# A quick loop for edits

## The problem
One edit recompiled its whole folder, for up to 67 s, and the checks took 24 minutes on 32 cores, most of it in three builds and
clang-tidy. With eight people editing side by side on one machine, compilers took two thirds of all processor time.

## Where a source's time went
[The first look](build-time.md) blamed the front end in general, and so took a unity build. This time we asked Clang's `-ftime-trace`
which templates it instantiates. The largest share was our own: `ADHEX_FIELDS` gave every struct two plain functions that return
`std::tie(...)`, so every source built two tuple types for every struct that it could see, whether or not it sent one.

| source | the front end, ms | in `std::tie` | GCC at `-O2` before, s | with templates for those functions, s |
|---|---|---|---|---|
| `recovery/epochs.cpp` | 9,006 | 3,241 | 14.2 | 10.0 |
| `driver/program_bound.cpp` | 6,838 | 2,175 | 9.6 | 5.1 |
| `formats/inputs/headings.cpp` | 2,937 | 668 | 7.0 | 5.6 |
| `worker/router.cpp` | | | 10.6 | 6.5 |

The codec now takes the members as arguments, and needs no tuple at all. The cost is that the macro can't stand in a struct that is
local to a function. These are single runs of user time on a Zen guest under a load of 80.

## What else was tried
User seconds for those four sources together, before that change:

| compiler | `-O2` | `-O1` | `-Og` | `-O0` |
|---|---|---|---|---|
| GCC 12 | 46.6 | | 39.1 | 40.5 |
| with the standard headers, fmt, spdlog and msgpack precompiled | 38.6 | 36.0 | 32.3 | 34.5 |
| Clang 16 | | 35.4 | | |
| with those precompiled, templates included | | 30.2 | | 22.2 |

We expected a precompiled header to be the cure, and it gains a sixth. It would also hide missing includes, and clang-tidy can't read
GCC's. Clang gains more, but developers would then test another compiler's program than users run. We took neither.

| change | what it gains alone | taken |
|---|---|---|
| `-Og` for the tests' own code, which was 44% of a whole build | two test sources, from 22.0 and 17.5 s to 14.4 and 10.3 | yes |
| `./run test LAYER`, in a build of single sources | `./run test sweep` took 13 s after an edit of `saver.cpp`, and 28 s after one of its header, on six jobs under a load of 65 | yes |
| clang-tidy's verdicts, kept by the text of a source and all its headers | an unchanged source costs a listing of its headers; not timed alone | yes |
| no absolute paths in ccache's keys | a second clone compiles nothing that the first has | yes |
| one record for the audit's tests | each of pytest's eight processes had made its own, with five nodes under faults | yes |
| declaring fmt's `vformat_to` as an external template | it is 42% of the code of a source that logs, but only 32 do | no: it names fmt's internals |

The verdicts' key is not the preprocessed text, as was first proposed: that lacks comments, and so `NOLINT`, and the macros' definitions.

## What is left
An edit of a header that most sources see, such as `grid/cells.hpp` or `fit/settings.hpp`, still recompiles nearly everything, and clang-tidy parses it all again.

The whole of the checks takes 20 to 23 minutes on 32 cores with warm caches, **for a target of 15.** The cores are full throughout, and over half of the work is the simulator and the keepers' models under the address sanitizer.
Its profile is flat: a fifth to two fifths are the sanitizer's allocator, and the rest is small functions. We timed one simulated test, `TimedFaults.ALinkIsCutOneWayForGood`, on a busy machine:

| the sanitizer's build | processor seconds | with `malloc_context_size=2` |
|---|---|---|
| `-Og`, as now | 44, 42 | 39, 31 |
| `-O2` | 28 | 25 |

At `-O2` two of the test programs alone took 102 processor-minutes to compile, so a cold run would lose what it gains. Short stacks would leave a leak's report without its cause. We took neither, and both together would not reach the target.
