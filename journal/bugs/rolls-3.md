# rolls-3: restarted containers did not bear one damaged disk

**Found** by a model working as a tester. The fix of [admin-10](admin-10.md) caused it.

**How it showed.** Three containers without `--name` started again with their volumes, and one had lost its folder `records`. The restart waited for that keeper for good.

**Cause.** A new network namespace makes a container another machine, and a name counted only if `--name` gave it. The name in the node's own folder did not count, since a new machine writes the listed name there too.

**Fix.** A node that picks its own name leaves the file `name-guessed` in its data folder. The file goes when the node gets a seat, or is given its name. Any other name fills its seat, on any machine ([latches-5](latches-5.md) narrowed that). The file lies outside `records`, so that losing that folder does not turn a guess into a right.

**Not chosen.** Noting the names that are sure. Folders of earlier releases have no such note, so [admin-6](admin-6.md) would have stayed.

**Test.** `test_a_folder_that_has_had_a_seat_fills_it_on_another_machine`. `test_another_machine_fills_a_keepers_seat_only_by_its_name` now starts its new machine twice.

**Cost.** A new machine that took a listed name under an earlier release, and still waits at the upgrade, counts as named. It is then one bad disk.

**Left.** A container that has lost its whole data folder looks like a new machine, and needs `--name`.
