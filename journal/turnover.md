# A fleet turns over by introductions, and by reusing slots

## The problem
A model doubled a cluster during a fit, and drained its first four machines. The fit went on, but the first `cluster.toml` found nobody. A new machine also needed a name and an address of its own, which an autoscaling group's one start script does not have.
Dead nodes counted towards the limit of 2,048 until an operator forgot them, and then stayed in every view for good.

## Choices
Only the chosen ones were built.

**Finding the cluster.** Clients could remember the members in a file, but a new machine has no such file. So there are two outside sources, a DNS name and the archive's head. A client asks them only after a try has failed, so a sound cluster's commands cost no more.

Nodes dial each other by name, and refuse a certificate with another. A link to "whoever is there" would have touched the rules for two processes of one name. Instead a scout connects as a client, reads the name from the certificate, and hands the pair to the unchanged protocol.
Asking that node for the view would have been shorter, but needs a leader. After a power cut that gives every machine a new address there is none, and the keepers must find each other first.

**The name.** The host name alone recurs in clouds, and is equal among clones, so it gets eight random digits. The data folder already said whose it is, so a restart keeps the name with no new file.

**When to forget.** Forgetting turns "a silent node may have this piece" into "it is lost". The nodes' own reports can't show that this is safe, since nobody reports a piece of which no copy is left. So the leader looks for every kept job's pieces first.
A job that fits only with the dead nodes would be refused, so they stay while one waits. The absence is added up in the node's record, since on spot machines a leader may not last a day.

**Erasing.** Updates to the view could only add and change members.

| option | verdict |
|---|---|
| a list of erased names in each update | a node that has missed updates needs all of them, so the list grows as the view did |
| erase when a new leader loads the records | three steady keepers beside spot workers may keep one leader for months |
| **a newcomer takes a forgotten node's slot in the tree, and whoever hears that drops the slot's old holder** | no new message, and the view is never larger than the living and the last day's dead once were |

**`client.toml`** could not be revoked, because `cluster.toml` called under the same name and role. That now has a role of its own. `client.toml` can still forget nodes: 0.3.0's manual says so, a forgotten node's disk is untouched, and the same file can remove every job.

## What was tried against it
A model wrote and ran all of this, on one busy host.

| trial | outcome |
|---|---|
| seven network namespaces with one command line; the three listed ones drained and fell silent; 43 of the name's 47 addresses were dead | a client had its result after 1.7 s, and a new machine joined in 1 s |
| then all were killed, and given new addresses | it served again after 21 s, with no operator |
| six simulated machines replaced in turn, while a keeper was cut off | every view and the records ended with five nodes |

## Left
- The name was in `/etc/hosts`. No name server, cloud or Kubernetes was run.
- Before a restart the keepers ask the listed nodes for later records. Once those have left, only nodes that call by themselves are witnesses.
- Each node keeps a few hundred bytes for every name that it has ever heard, until it restarts.
