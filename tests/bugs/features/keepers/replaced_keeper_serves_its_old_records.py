"""A machine fails during `restore`, is replaced, and boots again beside its replacement. Saved jobs
must still be served."""

import runpy
import sys
from pathlib import Path

sys.argv.append("beside")
runpy.run_path(str(Path(__file__).with_name("unheard_restore_drops_later_jobs.py")))
