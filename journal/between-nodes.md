# What a unit's machines wait for

## The questions for real machines
Processes on one host have no stolen time, no uneven processors and no tunnels, so they can't answer these.

1. In a unit of six machines, how much of the waiting is placement, and how much is lockstep? Do rounds of 8, more blocks or no saves shorten it?
2. Why do eight users' jobs restart, and why are they uneven?
3. Do four beats on 65 machines take as long as one on 17?
4. Where does a gradient from Python spend the time that the cluster does not?
5. What do a ghost cache and fewer checkpoints gain in units, in turns with the build before them?
