"""The keepers' seeded model, on a seed where the power is cut within a second of a save, and the
keepers restart without either disk that has it. When one of those returns, its node must not give
the save up. Real nodes have not shown it. The control takes the next seed."""

from cases.keepers.model import shows
from cases.known.kit import end

lost = shows("has given up write", "SwapFaults.NoNodeGivesUpASave", 978)
end(["a saved write is only set aside"] * lost, "no save is given up")
