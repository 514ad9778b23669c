"""As verify_crash_repeats_its_run, but the crash comes in the transpose of the tangent run."""

import runpy
import sys

sys.argv.append("transpose")
runpy.run_module("cases.residue.verify_crash_repeats_its_run")
