# operator-3: after one start on wrong, empty folders, the cluster's own backup was refused

**Found** by a model testing the operator's tools.

**Seen.** All nodes started once on empty folders, and were then restarted in turn on the right ones. Each joined the empty cluster. `restore` refused the backup and the set-aside records, whatever flag it was given.

**Cause.** A backup of another life of the cluster was always refused, since its job ids name other pieces.

**Fix.** `--assume-ours` takes it on a node that has pieces or set-aside records of that life, and the refusal says so. The new line has the backup's life, and all nodes move to it. That can be undone in the same way.
`status` notes each keeper that has set-aside records.

The empty cluster is a rightful one, so nodes that return one at a time still join it. If most return at once, their records win with no command.

**Test.** `Setback.ANodeThatHasFilesOfAnEarlierLifeCanGoBackToIt`.
