# Quicker checks

## The problem
The checks took 27 minutes on 32 cores, and every change waits for them. By [the last look](quick-loop.md), over half of the work was simulation under the address sanitizer.

We timed each C++ test of the release build by its processor time. All of them took about 2,400 s, and 40 of the 1,500 tests took half of that. Most of those 40 are sweeps over seeds.

| program | processor seconds | its longest sweep |
|---|---|---|
| `test_promises` | 844 | 75 |
| `test_sim` | about 800 | 63 |
| `test_etcd` | 518 | 65 |

## The changes
- Under a sanitizer, the long sweeps run their first fifth (`tests/support/sweeps.hpp`). The release build runs every seed, and only it is asked whether a sweep met its rare events.
- The searches for planted bugs are left out under the address sanitizer. They run each seed in a child, and pass over a child that dies, so they would have hidden its reports anyway.

Sweeps whose seeds choose a kind, such as `flip_registers` and `Relaying`, stay whole, since a fifth would skip some kinds.

## What failed
6e582a65 also built the product at `-O2` under the address sanitizer, since one simulated test had fallen from 43 to 28 s so. But seven folders of `src/` had then taken 82 to 99 processor-seconds each, and none of them had finished compiling. At `-O2` without a sanitizer the whole product takes 10 to 20 processor-minutes. With a cold cache, the compilers would cost about what the shorter sweeps could still gain, so we stopped that build and went back to `-Og`.

## Not done
Compiling the tests by folder would save about 30 processor-minutes. But their files share many private names, which would all have to change.

The halving is not shown. The one run since then shared its machine with other work, at a load of about 100. The longest tests under the address sanitizer are now stories of archives that are no sweeps: `ARivalsLateRemovalsLoseNothing` took 578 s there, and `NothingThatIsDamagedIsUsed` 500. clang-tidy needed about 20 minutes with a cold cache.

## A second look
The release part was one chain: the build, the C++ tests, and then Python's, which mostly wait. Those two now run side by side. The thread sanitizer no longer runs the tests of etcd's model, which have one thread, and its two long jobs run beside its tests; under load they had taken 272 and 470 s.
Under the address sanitizer, the flips of registers and the longest stories of archives run a fifth too. Each part now prints its processor time.

A profile of one such story under that sanitizer was flat: a fifth in the sanitizer's heap, and no function of ours over 1.2%.
We did not give clang-tidy whole folders as one file, though it took 20 s for `store` where its 19 sources take about 6 s each. It is the only check that each source compiles alone, and a separate check of that would take half of the gain.

With these changes a run took 23 minutes, partly from warm caches and beside one other load: 7 for `thread`, 12 for `lint`, 19 for `release` and 23 for `address`. So the time is not halved. The last part ran alone for its last minutes on only half of the cores, which is the next thing to mend.
