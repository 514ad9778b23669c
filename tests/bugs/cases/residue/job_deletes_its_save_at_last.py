"""As job_deletes_its_save_and_crashes, but the disks stay full for nearly a minute."""

import runpy
import sys

sys.argv.append("long")
runpy.run_module("cases.residue.job_deletes_its_save_and_crashes")
