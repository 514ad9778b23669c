"""The keepers' seeded model, on a seed where a `restore` that no keeper notes is given on the only
disk that has a last, unconfirmed write. That side saves nothing, so it must give way. Real nodes
have not shown it. The control takes the next seed."""

from cases.keepers.model import shows
from cases.known.kit import end

forked = shows("saved nothing stays apart", "ForkFaults.AnUnnotedRestoreErasesNoLaterSave", 1228)
end(["the keepers warn of a fork"] * forked, "no fork is reported")
