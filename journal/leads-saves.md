# Leads on saves

Models raised them, by reading. They were settled by reading too, unless a row says otherwise.

| lead | outcome |
|---|---|
| `status` of a fit shows fewer iterations than before | Traced in the record of seed 12201. The fit searches from two starts, and shows the best search so far, as the manual says |
| `verify` might wait for room for its saves | It skips a save while the last is unwritten, and does not wait for one at its end |
| Many left-over beats in a row go unsaved | They are the rest of one batch, and each has a save |
| A left-over beat's pieces may have one copy while a later step shows as saved, and their loss also gives up the save of the beat before | True: [left-over-copies](bugs/left-over-copies.md) |
| A dense rerun of unconnected tissue takes the pace of its sleeping pass, and may fix no save | Probably true, and left. One try did not show it. It takes a sleeping pass of under 3 s |
| A paused gradient that deletes its saves for room records none in its reverse pass | True, and left. Its disks are full, and only time is lost |
| `status` shows evaluation 0 as an epoch starts | [tally-2](bugs/tally-2.md) |
| A command that no node has answered gives up after 10 s, though the cluster is only starved | True, at a load of 500 on 32 cores, and as the manual says. It has sent nothing, and exits with 1 |
| With syncs of 60 ms, 64 short beats with `save_every = 512` had their first save after 33 s | Seen once, and left. Each dropped save writes all unrecorded maps again, so saves seem dear |
| A sleeping gradient computes three times as much with 12 MiB as with 11, also before the fixes | Seen once, and not traced. Only time is lost |
| Since rooms-4, a beat that mostly waits for the network may save too rarely on slow disks | Not settled, and not tried |
