# promises-7: `status` hid that too much was lost

**Found** by a model that checked clients' requests against the promises.

**Seen.** With two keepers' disks lost, `status` blamed an etcd that had ended long before, or a disk that was no longer full, and never named the way out.

**Cause.** A node kept its last failure until it served again, and put it before its verdict on the records.

**Fix.** The verdict comes first. A failure is forgotten once others serve and the node has no seat.

**Test.** `Lines.AnOldFailureDoesNotHideThatTooMuchIsLost`.
