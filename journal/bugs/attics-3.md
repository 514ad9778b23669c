# attics-3: a pack that was sent again counted as silence

**Found** by a model that tested the fix of [cellars-4](cellars-4.md), which caused it.

**How it showed.** A pack took over 20 s to upload. One 503 near a notice made `run` give up a working bucket, and exit with 3.

**Cause.** A later try told of no progress until it had passed the one before.

**Fix.** It tells of progress from its first MiB on, unless the try before it hung (`S3Client::send`).

**Rejected.** Counting every byte of every try. A bucket that hangs takes the first bytes each time, so it would hold a preview past a notice.

**Test.** `S3Client.APackThatIsSentAgainAdvances`, and `archives/resent_pack_counts_as_silence`.

**Cost.** A bucket that takes a large pack and then slowly refuses it is waited for through all five tries.

**Left.** A gateway that buffers 20 s of an upload still looks like a bucket that hangs (`archives/buffered_pack_counts_as_silence`). So does a long upload that has stood still for 15 s. The limit stays, since here the preview is written, and without it a notice could end with none.

## A last attempt

`run` now writes its preview without giving up ([stokers-1](stokers-1.md)), so the leader might simply wait. With `give_up_if_overdue` switched off, the case held in two runs of two, 66 s after the signal. It was not kept:

- Those runs prove little. Neither sent its pack a third time, as the failing run did, so the kernel's buffers may have hidden less of the line. The case is therefore listed as racy. A gateway that hides 15 s fails every try, with or without a notice, unless that limit goes too.
- For its first 30 s, such a gateway does exactly what the bucket of [cellars-4](cellars-4.md) does: it takes the bytes, says nothing, and answers listings. That case and the one of [retries-3](retries-3.md) demand that `run` has exited by then, and this one that it has not. No rule passes both, and their limits are not ours to change.
- Python writes its preview only after the leader has given up.

What is lost is the steps since the last iteration, and the ease of giving the same command again. The preview has the iterations.

## The cure

"No rule passes both" was wrong. The two differ in what they do with a *small write*: the gateway answers it, and the hung bucket does not. The notice's probe was a listing, which both answer.

- The probe is now a put and a removal (`Probe`). It is repeated every 3 s while a write is under way, since an archive may begin to hang after the first. Its stamp is below every writer's, so a later write removes one that is left.
- An upload gets a second for each 256 KiB again, in `S3Client::send` and in `Operations::run`. TCP's keepalive finds a connection that has died meanwhile.
- A finished job's result no longer waits beyond 20 s of a notice, whether the archive is slow or hangs. Otherwise a bucket that hangs only in large writes would now hold it for minutes.

**Test.** `test_a_gateway_that_is_silent_over_a_large_pack_is_waited_for`. It replaces `RealArchive.ASilentBucketGetsNoMoreTimeForALargePack`, which demanded the cause of this bug. `test_a_fit_that_is_told_to_end_leaves_a_write_that_hangs` and the case of cellars-4 still demand the exit within the notice.

**Cost.** A live server that never answers one pack of 64 MiB gets it again after 271 s, where it was 15. A running job warns of such a bucket later too.
