"""As flipped_table_costs_the_whole_run, but the bit is in a block's finished activation times."""

import runpy
import sys

sys.argv.append("map")
runpy.run_module("features.flipped_bits.flipped_table_costs_the_whole_run")
