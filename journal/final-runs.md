# The final runs of 0.4.0 on machines of 4 cores

## The questions
[The last runs](sixteen-and-128.md) left most targets for 16 machines unmeasured. One host can't answer them, since its network is loopback and its cores are alike.

1. On 16 machines and a spare, is a first job 2.2 times as fast as 0.3.0's, and a later one twice?
2. Do four users get three times the gradients an hour? Is a fit three times as fast, and are five gradients from Python twice as fast by the client's clock?
3. Is a job back within 4 s of a kill in reverse, and within 6 s of a pause for good? Does a machine at half speed cost at most 15%?
4. How does the same job's time fall from 8 machines to 64?

## The answers
[The last tables](#more-machines-for-one-job) have the runs. The groups ran side by side, and each release had one digest in all its runs of the benchmark's gradient, with faults too.

1. A first job is 1.46 times as fast, and a later one 1.53.
2. Four users got a gradient every 86 s, which is no better than one at a time. 0.3.0's turn did not end in time. A fit is 1.5 times as fast.
   **Gradients from Python are slower:** 156 to 201 s each, against 120 to 138. On 0.3.0's own machines, one took 176 s. We have not looked for the cause; a dense rerun would explain it.
3. Jobs with a kill took 85 and 86 s, with a pause 89 and 88, and with a machine at half speed 101 and 84. Undisturbed they took 75 and 68. So half speed cost 34 and 24%. We did not read the times until a job was back.
4. It hardly falls beyond 16 machines, in either release.

## More machines for one job

These are first jobs of 512 x 512 x 256 in 64 blocks, with a spare. The releases took turns. The job gains little beyond 16 machines.

| machines | 0.4.0 | 0.3.0 |
|---|---|---|
| 8 | 120.3, 121.1, 123.1 | 209.6, 206.0 |
| 16 | 83.3, 88.9, 93.6, 88.4, 89.7 | 132.4, 132.4, 123.6, 128.1 |
| 32 | 76.0, 78.3, 78.4 | 137.0, 127.1, 127.0 |
| 64 | 77.3, 75.7, 76.6 | 122.8, 124.3, 115.5 |

## Other work on 16 machines

These have the same grid and cluster.

| seconds | 0.4.0 | 0.3.0 |
|---|---|---|
| a later gradient | 70.0, 78.2, 80.7, 70.2 | 110.1, 117.5, 100.3, 116.7 |
| `--kind fit` | 354 | 530 |
| five gradients from Python, with all transfers (`bench/users_clock.py`); each release had its own machines | 877 | 650 |
| each gradient of four users (`bench/many_users.py`) | 86 | |
