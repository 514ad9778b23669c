"""The simulator, on a seed where a link is cut in one direction. The job must end. Real nodes have
not shown it. The control takes the next seed."""

import subprocess
from pathlib import Path

from cases.bounds.kit import CONTROL
from cases.harness.cluster import ADHEX
from cases.known.kit import end

simulator = [Path(ADHEX).with_name("adhex_sim"), str(7300146 + CONTROL), "--zones", "3"]
ran = subprocess.run(simulator, capture_output=True, text=True)
stuck = "is stuck" in ran.stdout
assert stuck or ran.returncode == 0, ran.stdout
end(["the job never ends"] * stuck, "every job ends")
