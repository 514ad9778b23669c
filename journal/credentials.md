# Nodes issue their own certificates

## The problem
`cluster.toml` is the same on every machine, and a new machine should join with nothing but that file.
Yet each node needs a name that its peers can trust, and researchers must not be able to act as one.

## Options
Only the last was built.

| option | for | against |
|---|---|---|
| a certificate and key for each node, all in the file | no authority's key on the nodes | about 850 KB for 1,000 hosts; every node holds every key anyway; no joining without a new file |
| one certificate that all nodes share | small | the name must come from an unsigned hello; etcd wants each member's addresses in its certificate |
| **the authority's key in the file** | under 70 KB for 1,000 hosts; any node can join | any node can issue any certificate |

The last drawback is smaller than it looks. Nodes already trust one another with every result, and
with one file for all machines none of the options keeps a node from posing as another. The boundary
that matters is between nodes and researchers, whose files hold no authority's key. etcd has a second
authority, since it accepts any certificate that its authority signed.

Certificates are valid from 1970 to 9999, because a machine with a wrong clock must not be locked out
and nobody would renew them. So a user is withdrawn by a list of names.

## Which machine a node is on
`/etc/machine-id` alone makes clones of one image look like one machine, and then nothing is ever
saved. Adding the node's configured address fails the other way, which is worse: two nodes on one host,
listed by two of its addresses, would count as two copies. The identity is therefore made from the host
name, the machine-id and *all* of the host's IPv4 addresses. The node's own address joins that set, which
changes it only where the address is translated from outside. Four network namespaces with one host name
and one file system got four identities; two loopback addresses get one.

It can still be wrong. If a host gains an interface between the starts of two nodes on it, they count as
two machines until both have restarted.
