# Fewer packets, fewer saves, and cores that stay awake

## The questions
On small virtual machines a packet costs 0.19 ms of the cores that compute, and a byte 8 ns. One host can count packets, but can't price them: its network is loopback, and nothing takes its cores away.
These need the stand-in on 8 machines of 4 cores, which are all busy, and on 17, which mostly wait.

1. Does it pay to hold a block's ghosts back until they can share a packet with the next block's? For how long?
2. What do bare acknowledgements cost, and can they ride on the ghosts?
3. What does a save cost a job whose cores are all busy?
4. Do cores that stay awake pay there, and does polling then still pay?
5. What do the changes that follow gain together, in whole runs that take turns with the build before them?
