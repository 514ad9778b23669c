"""As plugs-7, with the recording on tmpfs, where a write through a mapping sets no time. In the
control, `np.save` writes the file."""

import runpy
import tempfile
from pathlib import Path

tempfile.tempdir = "/dev/shm"
runpy.run_path(str(Path(__file__).parents[1] / "python/function_misses_a_mapped_write.py"))
