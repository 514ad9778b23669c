"""As restore_replaces_a_newer_job, with a snapshot from before the cluster had an archive."""

import runpy
import sys

sys.argv.append("early")
runpy.run_module("features.archives.restore_replaces_a_newer_job")
