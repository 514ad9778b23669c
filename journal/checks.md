# What the checks run, and what running them whole found

The checks had only been run in parts. The aim was one command that passes in a fresh clone in under 15 minutes on 32 cores. Unless
said otherwise, times are from a 32-core machine with a load average of 50 to 100.

## The thread sanitizer runs only tests that have threads

| part | all C++ tests, added up | the longest |
|---|---|---|
| address and undefined behaviour | 1,576 s | 98 s |
| thread | 3,592 s | 237 s |

Nearly all of that is the simulator and the promises' rig, which run on one thread, so the thread sanitizer can find nothing in them.
It now runs the tests of `formats`, `os`, `client` and real etcd, and a gradient on three processes. Fewer seeds under the sanitizers
was the other option. It would have made the fault tests differ between builds, and was not tried.

The tests of queues, records, the status page and stored data were also run once against the thread-sanitized program: 33 passed in
146 s, with no report. They are not part of the checks.

## One process for each test

`test_promises` took 74 s as one process, and set the length of the whole run. With `gtest_discover_tests` all 401 C++ tests took 25 s
on 16 jobs. It also exposed a false race: spdlog makes its registry on first use, behind a guard that the sanitizer can't see in an
uninstrumented library. One process for all tests had always made it early. The tests' `main` now does, as the program's does.

## Most of the cost is compiling

The checks took 160 minutes of processor time, and I expected the fault tests to be the waste. Under the address sanitizer they were 29% of
the part, and the Python tests take 14 minutes. The rest is four passes over the same templates: three builds and clang-tidy.

| option | measured | taken |
|---|---|---|
| `-Og` for the sanitizers | `address` from 58 to 50 minutes, `thread` from 20 to 18; the tests' own time went from 1,440 to 1,486 s | yes |
| a precompiled header | six sanitized files from 79 to 71 s, and two of them slower | no |
| no check of use after scope | three files from 67 to 53 s | no: it is a check |
| AddressSanitizer's checks as calls | the same three in 58 s; the tests' time was not measured | no |
| dropping clang-tidy's four dearest checks | about a fifth of its time | no: they are checks |
| clang-tidy 22 | not tried: Debian 12 has it only in the security archive, which a minimal root lacks | no |
| two Python workers on two cores | 406 tests in 33 minutes, against 354 in 31 with one; the late crash took 606 s against 118 | no |

All the Python tests passed on two cores both times, with nothing changed.

## Faults that only the whole run showed

| symptom | first guess | cause |
|---|---|---|
| Escaping a stray byte aborted, under sanitizers only. | Undefined behaviour in fmt 9.1's decoder. | Debian's `libspdlog.so` exports fmt templates that mishandle such bytes, and they replace fmt's own when it is loaded first. The release test had the good order by chance; the release program had the bad one. fmt is now linked first. |
| The Python test of Ctrl-C never ended. | | A shell starts background jobs with SIGINT ignored, and Python then installs no handler. |
| A slow job had saved nothing after 10 s. | | Its first save was planned at a measured speed of zero, for a tick that one block had passed when the order came. The pacer then waited 7 s for a save that could not complete. |
| `bench` and `run` on a huge grid failed with `bad_alloc` under a 512 MiB cap. | | They checked the size after making the stimuli, and after cutting the inputs. |
| One whole run in four failed: a client met another cluster's certificate. | | A test had killed a node, and another cluster took its port. The client gave up, although two of its nodes answered. It now passes over such a node, and each process of the tests has its own ports. |
| `adhex models build` failed in a minimal Debian root. | | Nothing else needs `make`, so it was not listed. |

## A planted bug that few seeds caught
The search for `name-is-trusted` first caught it at seed 227 of its 300, which took 26 minutes under the address sanitizer beside the other parts. Any change to the protocol draws all seeds anew, so it could also have failed by chance.
The bug needs a file with other bytes under its name, which must then be read. Its search now makes damaged files half of each storm, and 18 of the first 200 seeds catch it, by the same violations as before.

We also cut the 100 ordinary seeds into four tests, and took that back. They take 40 s in all on a calm core, and a batch of 25 had as few as 4 epochs with teams, so its check that enough was tried would fail by chance.

The keepers' search for `order-asks-nobody` had become as rare, since their list of saves now mends most of that bug's harm. It took 22 minutes under the sanitizer, and after one more change had not ended after seven without it.
Its rounds now begin with a restore on one of two nodes that are cut off. Two of 63 seeds then lack a write, as the test demands, and most others break a lesser rule. Without the bug, 60 such seeds hold, and 15 are a new test.

## A test whose disks had room after all
`AJobStaysWhereItIsWhileNoDiskHasRoomForItsResult` left each disk 200 bytes, while an array's file had 163 or 177. It passed only while repair happened to pack those badly. After a change of the seeded draws all ten files fitted, and the job rightly ended.
It now leaves 150 bytes, and its checks are unchanged.
