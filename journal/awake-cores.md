# Cores that stay awake

## The problem
A virtual core that has gone idle must wait for its host before it runs again. On 17 machines the threads wait for half of a gradient, and they slept after 3 ms of that.
A separate process that spun on each core had gained about 1.15 on 65 machines of 4 cores, and lost on machines of one.

## The options
They [took turns within each job](packets.md#how-we-measured), without saves. A figure is the speed against the first row, in the forward and the reverse pass, and is good to about 0.04.

| | 17 machines, three runs | 17 others, five runs | 8 machines, three runs |
|---|---|---|---|
| polling for 3 ms, as before | 1; 1 | 1; 1 | 1; 1 |
| for 0.05 ms | 0.91; 0.96 | | |
| a spinning thread of the lowest priority on each core | 0.91; 0.80 | | |
| that, with polling for 0.05 ms | 1.00; 0.84 | | |
| that, with the compute threads pinned | | 1.06; 0.97 | 0.99; 0.97 |
| pinning alone | | 1.14; 0.99 | 0.94; 0.97 |
| **polling for 100 ms** | **1.12; 1.06** | **1.22; 1.09** | **1.07; 1.03** |
| also after tasks that no thread helped with | | 1.17; 1.06 | 1.04; 1.04 |
| and pinned | | 1.19; 1.06 | 1.07; 1.05 |
| and at the lowest priority while it polls | | 1.20; 1.10 | 1.08; 1.02 |

**We had expected the spinning threads to win, and they lost,** whether they yielded, paused or only looped. We guess that Linux no longer moves a waiting thread to a core that such a thread keeps busy, since pinning took most of the loss away.
The compute threads need no help to stay awake, so the winner adds no thread. It also took about 4% off the network's time.

## When it is on
Polling costs processor time: a node of 17 used 240 s for a gradient, where it used 180. So it is on only where it can pay.

| rule | why |
|---|---|
| the host has taken 2% of the cores in one second of the last minute | A host that takes nothing wakes a core at once |
| other processes use under 30% of the cores | A tunnel uses a tenth. Two nodes on the same cores would poll against each other |
| there is no quota, and `ADHEX_AWAKE` is not 0 | Polling would use a quota up, and may be billed |
| the node has several threads, and a core for each | One core lost by it |

The thresholds are guesses, and were not varied. Polling beyond the first 3 ms counts as sleep in the timeline, so its parts mean what they did.
The stolen time did not fall: a machine that never sleeps has more to lose. Only machines of 4 cores were tried, and at most 17.
