"""The keepers' seeded model, on a seed where a keeper gets back a disk from before a fresh start,
just after a `restore`, and further orders follow. The others must restart without that disk. Real
nodes have not shown it. The control takes the next seed."""

from cases.keepers.model import shows
from cases.known.kit import end

waits = shows("former disks hold up", "ForkFaults.WhatAnOrderDropsIsSetAside", 20230)
end(["nothing is served until the fork is ended"] * waits, "the others restart")
