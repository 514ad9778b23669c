# A seat names its machine

**The problem.** A restart waits for all keepers, and bears one bad disk of three. A keeper that lost its disk may have lost its name too, so a new node at its address stood in for it ([stewards-2](bugs/stewards-2.md)).
But addresses may be dealt anew after a power cut. A new machine then used up the one bad disk while the keeper was only late. On the model of etcd, confirmed writes were lost if a second keeper had lagged and the third had an old disk.
The same happened through a name: a node without `--name` takes the one that is listed for its address.
The flag `is_new` narrowed that window, and caused two hangs ([ushers-4](bugs/ushers-4.md), [stokers-2](bugs/stokers-2.md)). Both of their earlier cures widened the loss.

**The rule** is `fills` in `etcd/founding`. Each seat records a hash of its machine. A node fills a seat in a restart if:

| its name is | and it has |
|---|---|
| the seat's | the seat's disk, or the seat's machine, or a name that is [more than a guess](bugs/rolls-3.md) |
| another, with no seat of its own | the seat's machine and the seat's address |

It no longer matters how often the node has started, or what it has heard, so `is_new` is gone. A node that names itself at a listed address needs no leader's word.

**The hash** covers `/etc/machine-id` and the hardware addresses of the network cards. Clones of an image share the first, and not the second. Bridges and tunnels are left out, since they change at each boot. A container has no card, and may get a hardware address that follows from its IP address. There the hash also covers the boot and the host name.
Every doubt makes the hash differ, which costs a wait that `--name` ends.

| not chosen | why |
|---|---|
| The machine alone, without the address | A second node of a late keeper's machine would stand in for it |
| `os::machine_identity` | It is made of IP addresses, which are what can't be trusted |
| Trusting the address for seats of earlier releases | They name no machine, and that would keep the loss. Their disks and `--name` fill them, and the first restart records their machines |

**Cost.** A replacement machine at a listed address needs `--name` if the cluster is down. The restart's message says so. Clones that share their hardware addresses too passed for one machine until [admin-10](bugs/admin-10.md).

## The guard's invariants

`etcd/guard_invariants.cpp` has the table of a life's states, and one function that checks what must hold in them. It runs at each change of state, and after each tick, order and answer of the replica.

Writing it down showed one fault. The kind of seed was set before `enter`, which can refuse. A life could then keep the seed of a refused founding, and use it in an ordinary restart: a setback without its leap. It was found by reading, and not reproduced. The seed is now an argument of `enter`.

No invariant broke on the seeded model, and no run failed: 2,000 seeds with one bad disk, 600 with two empty ones, 500 in two zones, and 100 each of three campaigns of forks and orders.
The seeded faults dealt no new machines then, so only stories tested `fills`. With the address as its only evidence, both stories of a late keeper lose a confirmed write.

**Tests.** `GuardStory.ANewMachineAtALateKeepersAddressDoesNotStandInForIt` and its neighbours, and `test_another_machine_fills_a_keepers_seat_only_by_its_name`.
