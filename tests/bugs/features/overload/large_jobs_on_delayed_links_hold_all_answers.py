"""Four jobs with large records are submitted over links that delay and reorder packets. They must
be confirmed, and other calls answered meanwhile. With `control` their records are small."""

import runpy
import sys
from pathlib import Path

sys.argv.append("delay")
runpy.run_path(str(Path(__file__).with_name("large_job_on_slow_links_stops_the_cluster.py")))
