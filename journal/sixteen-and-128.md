# 16 and 128 real machines, against 0.3.0

## The questions
[The last run](sixteen-machines.md) on 16 machines of 4 cores gave 1.56 times 0.3.0's speed for a first job, and 1.26 for a later one. Since then the band is narrower, the loops are leaner, and moves and first touches have changed.
One host can't show what those gain together, since its network is loopback and its cores are alike.

1. On 16 machines and a spare, is a first job now 2.2 times as fast, and a later one twice? What share does it compute, and does it move?
2. Is a job back within 4 s of a kill in reverse? How many gradients an hour do [four users](jobs-in-pairs.md) get?
3. Is the full Larchmont run 2.2 times as fast on 128 such machines? It has not run since 0.3.0.
4. Does [relaying](relaying.md) pay there? By its rule they are near the line.

The targets are set for those sizes, so no smaller cluster answers this.

## The answers
| | 0.3.0, seconds | b65bc481 | speed | target |
|---|---|---|---|---|
| on 16, the median first job | 113.4 | 68.4 | **1.66** | 2.2 |
| the median later job | 88.8 | 62.8 | **1.42** | 2 |
| the full run on 128, once | 164.0 | 123.3 | **1.33** | 2.2 |
| back after a kill in reverse, once | | **3.0** | | 4 s |
| each gradient of four users, in their first pair | not run | 64 | | about 35 s |

Only the kill met its target. Pairs gained nothing, and relaying made no difference that single runs can show.

## The runs
All were shared virtual Zen 5 machines, whose network runs through tunnels on their own cores. The 17 and the 128 were two clusters, which ran at the same time. Each client ran on one of its cluster's machines.
Each turn began with new nodes and empty folders, and 15 s of rest. 0.3.0 was a unity build, and b65bc481 was not. The parts are the mean thread's seconds by `effort`.

| on 16 of 17: `--shape 512 512 256 --blocks 4 4 4` | pairs 1, 2 and 3 | kernel | packing | waiting | ghosts; saves, GB |
|---|---|---|---|---|---|
| 0.3.0, first | 115.2, 113.4, 104.9 | 34 to 36 | 9.3 | 60 to 67 | 57; 35 |
| new, first | 68.4, 63.5, 70.0 | 25 to 26 | 4.7 | 32 to 38 | 21; 11 |
| 0.3.0, later | 97.5, 88.8, 86.3 | 33 to 35 | 9.2 | 42 to 52 | 55; 34 |
| new, later | 57.2, 63.6, 62.8 | 25 to 26 | 4.8 | 26 to 31 | 21; 11 |

The worst pairs gave 1.50 and 1.38. The new build computed 0.350 of the cell-steps, for 0.440, in one evaluation. Only its last job moved, once, for 1.2 s.
The job with a kill at reverse step 1,532 took 66.8 s, with one other move of 1.6 s.

| on 128, first jobs, in this order | seconds | kernel | packing | waiting | ghosts; saves, GB | moves |
|---|---|---|---|---|---|---|
| new | 123.3 | 32.6 | 6.8 | 80.6 | 253; 140 | |
| 0.3.0 | 164.0 | 44.7 | 13.8 | 102.4 | 574; 448 | |
| new, `ADHEX_RELAY=0` | 124.1 | 35.2 | 7.8 | 77.2 | 267; 144 | 3.1 s, to 121 nodes |
| new, `ADHEX_RELAY=1` | 123.0 | 33.3 | 7.2 | 77.4 | 283; 144 | 2.5 s, to 122; 2.7 s |

There it computed 0.416, for 0.519. Each build had one digest for each size, and every receipt balanced. The two builds' gradients were not compared.
Nothing reports whether a node relays. By its network's time, the default did.

## Where the time goes
These are the new build's timelines, in the mean thread's seconds. Here work is processor time.

| | first jobs on 16 | later jobs | on 128: default, direct, relayed |
|---|---|---|---|
| kernel | 22.6, 22.2, 22.7 | 20.6, 21.3, 20.9 | 30.1, 30.9, 30.4 |
| packing | 4.2, 4.1, 4.3 | 3.8, 4.0, 4.0 | 6.5, 7.0, 6.8 |
| network, sockets and preempted | 8.5, 7.5, 7.6 | 7.7, 7.4, 7.2 | 9.8, 13.6, 11.0 |
| stolen | 1.8, 1.3, 2.2 | 1.1, 2.5, 1.4 | 2.6, 3.7, 2.8 |
| polling | 9.3, 8.7, 9.3 | 8.9, 9.6, 9.8 | 14.1, 15.3, 15.2 |
| waiting for neighbours | 16.9, 14.7, 18.6 | 11.2, 14.4, 14.5 | 52.0, 43.8, 46.0 |
| *the forward pass* | 29.0, 26.5, 29.9 | 21.1, 22.3, 22.9 | 59.5, 51.8, 53.9 |
| *the reverse pass* | 38.1, 35.7, 38.6 | 35.2, 40.2, 38.6 | 61.2, 69.1, 64.1 |
| *delay by the busiest node* | 16, 14, 18 | 12, 15, 15 | 43, 50, 42 |
| *of that, "processor taken"* | 8.8, 6.4, 12.1 | 5.4, 11.1, 8.2 | 25.6, 30.4, 31.5 |
| *even the busiest node waited* | 11.2, 11.0, 11.8 | 9.3, 10.2, 10.3 | 25.5, 12.3, 22.7 |

- **The work has fallen, and the waits have not.** A later job on 16 is about 37 s of work, 15 of uneven nodes and 10 in which all wait. Last time, on Zen 4, that was 52, 15 and 11.
- **On 128, machines take turns at being slowest.** With the defaults, none set the pace for over 12 s. The median machine lost 1.7 s to its host, and the worst ten 7 to 15 s. In the forward pass the mean node was busy for a third of the time.
- A first job's forward pass is still 7 s longer than a later one's.
- Two of the three jobs on 128 moved after 7 or 8 s, because a node "has a slow link". Other nodes were named each time, so we suspect [first touches](rounds.md). One or two were named, but the job left six or seven for good.

## Four users
`bench/many_users.py` gave each user one gradient, each of another seed. The first pair ended after 124 and 127 s, which is no better than one at a time.
**The second pair was slower:** at 135 s both were near reverse step 1,500, which the first had reached at 107. Our time ended there, so we have no result or timeline of any of the four.
Its forward pass counted for 18% of the job, where the first pair's counted for 33%. In reverse its shown step stood still twice for 5 s or more, while the share done rose. So it seems to have been planned with too little memory, and to have rebuilt checkpoints, as [once on one host](jobs-in-pairs.md).

## What to build next
The seconds are what each part costs now, and not measured gains.

1. **Find why the second pair is slower,** and time pairs against one at a time. As it stands, a busy cluster may lose by them.
2. **Don't take a job's first seconds for a slow link** (3 s on 128, and a twentieth of the machines).
3. **Touch memory before the first job** (up to 7 s on 16).
4. **Let a round bear a machine's short absence** (5 to 12 s on 16, and 26 to 31 on 128). Moves are too slow for that. Try rounds of 8 steps in the forward pass first.
