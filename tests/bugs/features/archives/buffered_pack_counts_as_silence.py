"""As resent_pack_counts_as_silence, but the bucket's gateway buffers much of each pack, so the
sender sees no progress for long."""

import runpy
import sys
from pathlib import Path

sys.argv.append("buffered")
runpy.run_path(str(Path(__file__).with_name("resent_pack_counts_as_silence.py")))
