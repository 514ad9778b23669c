# admin-10: a clone filled a late keeper's seat

**Found** by a model working as a tester. [The rule for seats](../seats-and-machines.md) had named it as a cost.

**How it showed.** One keeper lagged, one had an old disk, and a clone with the third's hardware address came up in its place with an empty disk. The records restarted without a saved result.

**Cause.** A machine was known by its machine id and its hardware addresses. Both are settings, which a clone can get.

**Fix.** A seat also records `os::instance_identity`, of what no disk or setting carries: the firmware's or hypervisor's ids as far as the node may read them, and each card's permanent address. In a container it is the network namespace. `Seat::is_on_machine_of` compares both hashes, so `fills` has no further rule.
The systemd template no longer gives `--name %l`. A given name fills a seat on any machine, and in a cloud a new machine may get a late keeper's host name.

| not chosen | why |
|---|---|
| One hash of everything | Seats of 0.6.0 would match no machine, so an upgrade would not bear an emptied disk |
| Only the disk or `--name` fills a seat | It brings back the hangs [stewards-2](stewards-2.md), [ushers-4](ushers-4.md) and [stokers-2](stokers-2.md) |
| Waiting a minute before an emptied seat counts | The keeper may be later than that |
| Judging by the other two disks | They are the same as when the first had lagged too, and the third's disk was really emptied. That restart is promised |

**Tests.** `GuardStory.NorDoesACloneWithThatKeepersHardwareAddresses`, and `GuardFaults.NorDoesItAmongNewMachinesAndClones`, which deals both among the seeded faults. It holds on 200 seeds, and loses writes on 8 of 40 without the fix. Its first form left the lag and the old disk to chance, and caught nothing in 160 seeds. The tester's case runs in network namespaces. The firmware's ids and permanent addresses were not tried on a cloned machine.

**Cost.** Nine bytes for each seat. A container that is made anew, and has lost its disk too, needs `--name`.

**Left.** A copy that equals the machine in all that its node can read is that machine with an empty disk. With another keeper's old disk that makes two bad ones, which three keepers don't bear. Most firmware ids can be read only by root.
