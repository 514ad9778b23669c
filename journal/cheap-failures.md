# Cheap failures: a quick restart, and a recovery that stayed dear

All figures are from node processes on four cores of a 32-core host, whose load from other work was 12 to 78. So they are rough, and only the large ratios mean much.

## A restart with 20,000 kept jobs
After a power cut each keeper reads its records out of a dead etcd member, and one writes them all into a new generation. Here that was 52 MB in 80,000 keys, and took 16 to 24 s.
The founder's etcd used 9.5 s of processor time for the writing, and its followers 2.7. The difference was etcd's JSON gateway, which turns each call into gRPC by reflection.

| option | seconds until it serves | verdict |
|---|---|---|
| as it was | 24.3, 18.7, 20.5 | |
| **`Range` and `Txn` by gRPC,** with libcurl's HTTP/2 and protozero | 9.1, 11.3, 10.0, in turns with the row above | chosen. The founder's etcd now uses 4.1 s. Every other write of the leader goes that way too |
| batches that grow to 1 MiB while they are quick (commit "Try batches of a seed that grow while they are quick") | 6.6 and 6.5, against 6.6 and 7.7 at a calmer moment | removed. It gains a tenth at most, and large batches [once stopped a restart on slow links](bugs/judge-2.md) |
| `GOGC=100` | 8.6 against 11.1, once | not adopted, since the keepers [need that memory](bugs/judge-3.md) |
| serving before the results are copied | not built | they are nine tenths of the bytes, but a generation would then have no whole copy for a while |

`bench/restart.py` gave the first two rows, with 100 new jobs before each cut. What is left is mostly etcd's own: 1.7 s to read, and 3 to 5 s to write. It grows with the jobs, so 200,000 would take over a minute.
A node also asked for the size of every piece twice as it started, and now does once. That was not timed alone. The profile of its first 20 s is flat, so [reruns-2](bugs/reruns-2.md) stays open.

## The slowest small jobs
We had guessed that they waited for recoveries, since their tail had been 11 s with kills. The log showed no fault near the worst wait. Jobs of up to 30 core-seconds all count as small, and those could take the headroom that large jobs leave.
So a stream of jobs of 5 s held all memory, and the next of them had been promised the rest. A job of 1 MB waited 15 s behind three of them.

Jobs of over one core-second now leave half of the headroom, unless their least memory needs it. `tests/audit/forty_users.py --nodes 4 --memory 192MiB --seconds 100 --faults kill --every 30 --pause 1` gave:

| | small jobs | median | slowest 1% | worst | a busy user's median burst |
|---|---|---|---|---|---|
| before, seed 1 | 253 | 0.6 | 15.6 | 16.7 | 6.8 |
| after | 345 | 0.16 | **0.4** | 1.0 | 8.0 |
| before, seed 2, at a load of 55 to 78 | 235 | 0.7 | 22.3 | 23.0 | 27.9 |
| after | 299 | 0.6 | **2.7** | 3.0 | 32.8 |
| before, seed 3, likewise | 189 | 1.1 | 21.2 | 22.0 | 23.7 |
| after | 309 | 0.5 | **2.6** | 3.0 | 21.0 |

So the target of 2 s was met in one run of three, in which the host's load was 40. The later build also has gRPC. Bursts took 0.88 to 1.18 times as long.

## A recovery in reverse: the target of 3 s is missed
Five nodes ran `bench/faults.py here --shape 256 256 64 --blocks 2 2 1 --steps 2000`, so each thread had a million cells, as on 16 real machines.

| seconds | a kill | a pause | a node's processor time, from a profile of another kill |
|---|---|---|---|
| noticing and planning | 0.31 | 2.18 | |
| loading, and the coefficients | 0.33 | 0.30 | about 0.03 for the coefficients |
| the samples, the loss and its pull | 0.20 | 0.22 | 0.2 |
| the adjoint, and one segment's tape | 1.48 | 1.48 | 0.8, of which the kernel has 0.6 |
| redoing 80 and 120 steps | 1.20 | 1.20 | |

The plan had been that survivors keep their coefficients. The lean kernel has made those nearly free, and the heir must build its own meanwhile, so we did not build it. The save was read in 0.07 to 0.14 s, beside the loading.

What is left is not overhead that a new epoch could skip:

- **The tape** must be recorded again by the heir, and so by all its neighbours.
- **The steps since the last save.** Saves fall on folds, 256 steps apart: 3.6 s here, and about 10 s on a unit of six machines. To be back in 3 s that job would have to save every 1.5 s, which by [the cost of a save](rarer-saves.md) takes a fifth of its time. Replaying only the lost blocks gains nothing if one spare takes them all.
- **Noticing a machine that has lost its power** takes the limit of silence. Halving it would gain 1 s for each true loss, and cost a whole recovery for each cut of one to two seconds.

So a kill costs about 2 s plus the time since the last save, and a loss of power 2 s more. We changed none of it.

## Forty users under faults
`tests/audit/forty_users.py --nodes 12 --memory 96MiB --pause 20` ran for 20 minutes, with 12 kills, 13 pauses and 22 cuts of 1 to 10 s. Every fourth hit the leader. All 4,214 jobs ended with their undisturbed digests, and in their queues' order.
Of 3,822 small jobs the median took 0.4 s, the slowest 1% 2.1 s, and the worst 8.8. That build had none of the fixes of remnants-9 and remnants-12 in their final form.

The simulator ran 580 pretended jobs on 1,000 nodes for 20 minutes, with 58 such faults (`FortyUsers.*` in `test_node`). All were released in order. No small job waited for its start, and no wide one for over 5.8 s. So that load never made a long queue; `ManyNodes.*` has one, with deaths alone.
