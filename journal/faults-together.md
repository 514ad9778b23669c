# Relaying, midpoints, openings, pairs and new outputs, under faults together

**The problem.** Each of these had been tested under faults alone, and mostly in the simulator. A model that wrote none of them ran them together, on real processes, against the digest, receipt and files of an undisturbed node.
Its four cores were shared with a load of 60 to 150, so the times below say little.

| what ran | jobs | faults | differences |
|---|---|---|---|
| 4 to 9 relaying nodes: gradients with an opening or a wider rerun, acoustic ones that cancel, frames, end states, repolarisation, fits with trial steps | 30 | 136 kills, pauses, power cuts and lost disks | none |
| three users' fits that count as large, on five nodes of 105 MiB | 43 | 16 | none |
| one node, with jobs of about the same size in turn, and six that overflow among them | 18 | | none |
| `Storms` in `test_promises`, 153 seeds | 153 | 2,124 recoveries | none |

`Storms` fails if a restored band forgets that its beat is far from a fit.

**A wrong guess.** Small jobs run on one node, so a first storm hardly relayed. A `memory_per_node` below the job's least spreads them.

**A check that was probably wrong.** The independent check once reported pieces with one copy, 140 s after a zone's disks were lost. Its watcher ends for good once it sees an empty list, which it can between the two disks of a zone; the list is then filled again, and nobody looks.
The reported pieces were the very first of that list, the checkpoint had begun to be freed 20 s before, and `status` had stopped warning. The disks' traces were gone, so that is no proof. With one watcher, which starts after both disks are lost, four lost zones were repaired within 7 to 36 s.

**Two delays that it found,** and that [have since been fixed](bugs/memory-of-fits.md).

- A fit that got little more than its least memory took 100 to 134 s, where others took 10. One went on so for 49 s on an idle cluster, and ended 1 s after it was moved. It was not traced. One suspect is `Rebalancer::look_at`, which limits the whole gain, that by memory too, to the time spent waiting whenever a node seems slow. Another is the fit's `fraction_done`, which was 0.998 in another of these.
- A small fit with `save_every = 16` goes back once with no fault, since "more tiles are awake than the job had memory for", though its node has a gigabyte free. It did so before these changes too.
