"""As disk_with_an_old_restore_replaces_later_jobs.py, but h1 too has its disk of the restore
again. h2 then has the only records of the job, so `status` must name a fork."""

import sys
from pathlib import Path

sys.argv.append("two")
exec(Path(__file__).with_name("disk_with_an_old_restore_replaces_later_jobs.py").read_text())
