"""Whether a case leaves out its trigger."""

import sys

CONTROL = "control" in sys.argv[1:]
