# A thousand real machines

## The questions
On 1,000 machines of one core, 0.3.0 took 87 s and four leaders to start, and 319 s for `adhex bench larchmont --blocks 16 16 8`.
All that has been done since for that size rests on a simulator, whose costs of a cold path and of a handshake are guesses, and on 200 local processes, which overload their host.
The network of these machines has cold paths only beyond 256 of them, and the targets are set for 1,000, so no smaller cluster answers these:

1. Are all nodes up within 20 s of the last one's start, under one leader, with no false alarm?
2. Does that job take 105 s? If not, how much goes to cold paths, to the network's processor time, to slow machines and to moves?
3. Is the leader's one core enough?
4. Is a later job back within 8 s of a kill, 3,000 steps into the reverse pass, and does it end with the same digest?
5. What do relaying, longer rounds and the saves gain or cost there?
