"""The simulator, on a seed where four machines suffer damaged files, a replacement and two drains
within 11 s. A step that is then shown as saved must be on two machines. Real nodes have not shown
it. The control takes the next seed."""

import subprocess
from pathlib import Path

from cases.bounds.kit import CONTROL
from cases.harness.cluster import ADHEX
from cases.known.kit import end

simulator = [Path(ADHEX).with_name("adhex_sim"), str(4001169 + CONTROL), "--moves"]
ran = subprocess.run(simulator, capture_output=True, text=True)
single = "a shown step" in ran.stdout and "synced on 1 machines" in ran.stdout
assert single or ran.returncode == 0, ran.stdout
end(["a shown step has one copy of a piece"] * single, "every shown step is on two machines")
