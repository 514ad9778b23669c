# admin-15: two machines that swapped addresses stopped a restart

**Found** by a model working as a tester of 0.6.0.

**How it showed.** Two of three machines had each other's address, and one of them had an empty disk. It took its neighbour's listed name, and the restart waited for its own name for good.

**Cause.** A node picked its name before it could hear whose machine it was, and never changed it.

**Fix.** If exactly one seat is on an [impostor's](admin-5.md) machine, and that seat's name has been silent for 3 s, the node writes that name to its folder and starts again. It then counts as that keeper with an empty disk.

**Not chosen.** Asking the other nodes before picking a name. After a power cut they may not be up yet.

**Test.** `GuardStory.AnEmptiedKeeperThatTookAnothersNameFindsItsOwn`. Only the long case, `keepers/swapped_addresses_stop_the_restart`, runs the new start.

**Cost.** None.

**Left.** Nodes whose addresses differ from the listed ones still need `--address`.
