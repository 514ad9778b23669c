"""One bit flips in a block's table of cells once a step in reverse has been saved, as in
flipped_bits/trusted_save_holds_a_flipped_table. The result must be right, and the job must go on
from the reverse pass. In the control nothing is flipped."""

import subprocess
import sys
from pathlib import Path

from cases.recovery.tools import verdict

case = Path(__file__).parents[1] / "flipped_bits/trusted_save_holds_a_flipped_table.py"
done = subprocess.run([sys.executable, case, *sys.argv[1:]], stdout=subprocess.PIPE, text=True)
assert "recoveries:" in done.stdout, done.stdout
verdict(
    done.returncode == 0 and "the pass began again" not in done.stdout,
    done.stdout.partition(": ")[2].strip(),
)
