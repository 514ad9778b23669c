# promises-7: `status` hid that too much was lost

**Found** by a model that checked clients' requests against the promises.

**Seen.** With two keepers' disks lost, `status` blamed an etcd that had ended long before, or a disk that was no longer full, and never named the way out. With a short `--timeout` it said that it could not reach nodes that were up.

**Cause.** A node kept its last failure until it served again, and put it before its verdict on the records. And it held each call for 5 s in the hope of a leader, which is longer than a client's first tries.

**Fix.** The verdict comes first. A failure is forgotten once others serve and the node has no seat. Once a call has run out, the node holds the next for only half a second, until a leader answers.

**Tests.** `Lines.AnOldFailureDoesNotHideThatTooMuchIsLost`, and `Outage` in `tests/unit/node`.

**Left.** The first call of an outage that a node gets is still held for 5 s.
