"""Small inputs that must be refused with exit code 2, in little memory and with little scratch."""

import json
import os
import re
import resource
import signal
import subprocess
from pathlib import Path

import h5py
import nibabel
import numpy as np
from cases.files.probe import ADHEX, last_line, main, sheet


def check(job):
    def limit():
        signal.signal(signal.SIGXFSZ, signal.SIG_IGN)
        resource.setrlimit(resource.RLIMIT_FSIZE, (256 << 20,) * 2)
        resource.setrlimit(resource.RLIMIT_CORE, (0, 0))

    Path("job.json").write_text(json.dumps(job))
    words = [ADHEX, "check", "job.json"]
    ended = subprocess.run(words, capture_output=True, text=True, timeout=60, preexec_fn=limit)
    return ended.returncode, re.sub(r" to /\S+", "", last_line(ended))[:160]


def findings():
    def job(file):
        return sheet(tissue={"sigma_l": 0.3, "sigma_t": file})

    nibabel.save(
        nibabel.Nifti2Image(np.full((48, 48, 1), 0.12), np.diag([0.25] * 3 + [1])), "s.nii"
    )
    yield check(job("s.nii"))[0] == 0, "a sound NIfTI-2 image"
    with open("s.nii", "r+b") as file:
        file.seek(16)
        file.write(np.int64(65535).tobytes())
    code, message = check(job("s.nii"))
    yield code == 2, f"NIfTI-2 with dim[0] = 65535: exit {code} {message}"
    with h5py.File("v.h5", "w") as file:
        file.create_dataset("voltage", (2000, 1024, 1024), "f4", chunks=(1, 64, 64))
    code, message = check(job("v.h5"))
    yield (
        code == 2 and not re.search("cannot write|TMPDIR", message),
        f"{os.path.getsize('v.h5')} bytes of HDF5 with the wrong shape: exit {code} {message}",
    )
    code, message = check(sheet(tissue={"velocity_l": 0.5, "velocity_t": 1e-300}))
    yield code == 2, f"velocity_t = 1e-300: exit {code} {message}"


main("small_file_crashes", findings())
