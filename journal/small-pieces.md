# Small pieces share their calls and syncs

## The problem
Submitting 98 MB took 1.4 s in 64 blocks, and 13 s in 4,096. Each of 12,288 pieces took a call, eight at a time, and each copy two syncs.

## The options
A probe wrote 2,048 files of 8 KB on ext4, twice, on a busy shared disk.

| way | seconds |
|---|---|
| six threads; each file is written, synced and renamed, and its folder synced | 2.9, 2.4 |
| the same on 64 threads | 2.0, 1.8 |
| six threads; 32 files are written, then synced, then renamed, and the folder is synced once | 0.58, 0.74 |
| the same, with `sync_file_range` begun on all first | 0.58, 0.73 |

So the order matters, and more threads hardly do. `syncfs` was not tried, since it waits for other programs' data. One thread for a whole batch
would let a file that hangs hold up 31 others, so each step goes through the threads' queue by itself, which gives the same order.
The disk sees a burst only if the client sends one, so a call now carries up to 32 pieces or 1 MiB for one holder.

## Results
Three local nodes and the client on four busy cores, alternately. The two changes were measured together.

| | before | after |
|---|---|---|
| 4,096 blocks, s | 24.2, 14.8, 12.9 | 6.8, 6.9, 11.7 |
| the nodes' processor seconds | 27, 28, 26 | 10, 11, 22 |
| 64 blocks, s | 1.3 | 1.2 |

The slower runs had also made more of the third copies by their end. It is still six times the time of 64 blocks, and each copy is still
a file with a sync of its own. Going further needs many pieces in one file, which is a new stored format.
