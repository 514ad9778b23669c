# What `restore` and `accept-loss` keep

`restore` took another cluster's backup, and the nodes deleted this cluster's results within seconds. It also returned while the other
keepers still acknowledged jobs, and `accept-loss` deleted etcd folders that were only unreadable by the installed etcd.

## Keep, rather than ask

One option was to list what would be lost and ask for a flag. It was not built: it breaks scripts that follow the manual, and
`accept-loss` can't list what it can't read. Instead neither command deletes anything. The earlier records become a backup in
`set-aside/`, and the leader records the range of forgotten ids and calls none of their arrays garbage. It learns which of those ids
were jobs from the nodes' reviews, so the list needs no old records. `adhex remove ID` frees one, so the operator has seen it by then.

The list is a field of the status and no warning, since nothing is at risk and it lasts until somebody acts.

## Closing the old generation

Waiting until the other keepers have noticed would protect only jobs submitted after the command. Every transaction was already
conditional on the key `generation/N`, so `restore` erases that key first and then copies the records. Each acknowledged job is then in
the copy. If the node dies in between, the other keepers should find that they can't serve and found a generation as after a stall;
that case has no test.

## Where the life is drawn

At first the leader drew it. That fails for `accept-loss` with no readable copy: the empty records would get a new life, and hide all
pieces. It also leaves the guard open to an old disk, whose position may be higher than the new cluster's. So the founder of the first
generation draws it, every roster carries it, and a disk of another life is reported as empty. The leader draws one only without etcd.

## Addresses

Preferring the records' addresses to `cluster.toml` would mend replaced keepers, but the stored archives open with all addresses in
their records out of date. So a silent keeper is tried at both.
