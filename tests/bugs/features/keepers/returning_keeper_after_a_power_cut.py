"""As returning_keeper_undoes_a_restore.py, but all three boot after a power cut. So no side is
serving when they meet."""

import runpy
import sys

sys.argv.append("power-cut")
runpy.run_module("features.keepers.returning_keeper_undoes_a_restore")
