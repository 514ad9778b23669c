# The client streams a result, and prepares a job in half the time

## The problem
At full size the client took 38 s before a fit and 280 s after it, of 1,946 s. Its folder of 38.7 GB lay in memory with swap, which
stretched the latter. For the ventricles on 32 cores it took 7 s before and 12 s after, where the whole fit should take 70.

Reading the code and a profile showed where that went:

- Each file got its room by `posix_fallocate`, which in memory takes every page, on one thread.
- Values were stored through a mapping, in rows of 512 bytes. The system first zeroed each page: 9% of the processor's time.
- The residuals' file and the predicted map each fetched the whole recording and read the whole map, to keep one point in 1,600.
- The report's plane has one value in every page of every file, so it read the whole folder back.
- A uniform first guess is one piece that all blocks share, and it was fetched for each block. Each pass fetched the masks again.

## The limit
| | full size | ventricles |
|---|---|---|
| up | 17 GB: the map, and the fibres as doubles | about 0.4 GB |
| down | 21.5 GB: four outputs, and the recording once | about 0.4 GB |
| to the disk | 38.7 GB | 5.4 GB, of which 88% are cells outside the tissue |
| least time | 29 s up and 36 s down, at the 0.6 GB/s that the upload had | 2.5 s, at the 2.2 GB/s of `dd` with `fsync` there |

## The design
A *strip* is a row of blocks along the file's fastest axis (`formats/result/strips`). Its pieces are fetched, and slices of 512 KiB
are put together in the cache, with the blanks in their places, and written by `pwrite`. Strips in work have 2^26 cells at most. The
files are still mapped, but only to read a few cells. A full disk is an error of `pwrite`, so room is taken only where that is free.

- The report's cells are taken down as the slices pass (`Excerpt`). Its figures are drawn side by side.
- One pass over the recording serves the residuals and the predicted map, and reads the map only at the points that they keep.
- The lattice's nodes are found box by box, and its weights row by row. A velocity's searches start where the last cell's ended.
- The disk takes the first six arrays during the kriging, and the last three during the report.
- A fit's record has each output's part of the digest, so `future.result(arrays=...)` fetches only what those arrays are made of.
  A fit that an earlier release stored has no such parts. Its other outputs pass through the digest, and are not held.

The activation times are the one array that is read again, since the predicted map needs all points before its first cell.

Before the job, images are sampled by runs, a recording is hashed in batches, and the search for a point's nearest neighbour ends
early. Islands are searched from the last place, and a site's cones are tried on all cores. A local run keeps up to 1/32 of its
nodes' memory of pieces, where it cut all inputs a second time once they passed 256 MiB.

## What it gained
Every file of both folders below has the bytes that 2b1f9e3f writes, `report.html` too, and a key of 2b1f9e3f knows both jobs.
The jobs are those of `bench/client_times.py`. Its slab's field stays uniform, which flatters the velocities.

**`adhex run` of the ventricles on 32 quiet cores,** 2b1f9e3f against 4a552c5a, twice in turns. The stages are from the files' times.

| seconds | before | after |
|---|---|---|
| before the job: the time until the folder's draft, less the job's own | 6.94, 6.95 | 2.76, 2.87 |
| the outputs, velocities and residuals | 3.57, 3.52 | 1.63, 1.49 |
| kriging | 2.10, 2.38 | 1.38, 1.52 |
| writing the predicted map | 1.31, 1.59 | 0.35, 0.31 |
| the report, and the disk | 3.91, 4.22 | 1.13, 1.08 |
| ending the cluster | 0.61, 0.59 | 0.73, 0.61 |
| all outside the job | 18.4, 19.3 | 8.0, 7.9 |

**On three cores of a busy host,** which the one node shared. Wall times are disturbed.

| | before | after |
|---|---|---|
| ventricles, `result` into memory | 16.3, 17.8, 16.7 s | 8.7, 7.8, 8.0 s |
| ventricles, `check`, processor seconds | 30.7 | 13.2 |
| ventricles, `arrays=["sigma_l"]` of a fit with no parts of its digest | 12.0 s, 3.6 GiB | 2.4 s, 0.7 GiB |
| the same with `["predicted_0"]` | 27.5 s, 5.5 GiB | 11.8 s, 2.6 GiB |
| slab of 128 x 256 x 512, `result` | 13.8, 11.7, 11.7 s; 1.0 GiB | 6.0, 6.9, 5.9 s; 0.7 GiB |
| slab, all arrays in Python | 8.9, 6.7, 8.8 s | 6.7, 7.3, 5.9 s |
| slab, `check` | 3.2, 2.3, 2.3 s | 2.4, 1.6, 2.3 s |

The writing (39359ae7) and the preparing (7a9fb99d) act on different stages, so each gained that alone. The changes within each were
not timed apart.

## What failed, and what is left
- **More threads wrote no faster at first.** The system lets one thread write to a file at a time. Strips shared that lock slice by
  slice, so all moved from file to file together. Now a strip keeps a file until it is done (cb7c7532). Three threads that wrote
  three files of 600 MB took 0.66 to 0.88 s in memory before, and 0.45 to 0.78 s so. On ext4 it was 0.20 to 0.64 s, and 0.18 to
  0.22 s. In the client itself, three busy cores showed no difference, and 32 were not timed.
- **The kriging is on one thread for about a second,** in three k-d trees and in sweeps in the order of the times. The report is
  not drawn beside it: the disk needs 0.8 s for the predicted map anyway, so that would gain about 0.3 s.
- **Python gains little for all arrays.** It never wrote files, and about half of the slab's time is the kriging.
- **Three quarters of the full-size upload are fibres,** which grow from 3 bytes a cell to 24. Sending fewer needs another form of
  piece, and that would change each job's hash.
- A velocity costs about 60 ns where the front feels both conductivities. That is some 8 s of a full-size fit on eight cores.
- A NIfTI array's companion `has_NAME` still reads that array back.
