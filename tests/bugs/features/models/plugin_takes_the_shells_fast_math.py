"""The manual's plug-in is built in a shell whose CXXFLAGS has -ffast-math. It must be refused, or
give the same bits with every instruction set. In the control, CXXFLAGS is only -O3."""

import os
import re
import sys
from pathlib import Path

import numpy as np
from cases.bindings.kit import sphere
from cases.known.kit import run, scratch
from cases.models.own import CONTROL, install

JOB = {
    "kind": "gradient",
    "differentiate": ["gain"],
    "grid": {"shape": [32, 24, 1], "spacing": 0.25, "blocks": [2, 2, 1]},
    "time": {"dt": 0.025, "steps": 1400},
    "model": {"name": "fitzhugh", "gain": 3.0},
    "tissue": {"sigma_l": 0.3, "sigma_t": 0.2},
    "beat": [{"cotangent": "ones.npy", "stimulus": [sphere(0, 0)]}],
}

os.environ["CXXFLAGS"] = "-O3" if CONTROL else "-O3 -ffast-math"
source = re.search(r"```cpp\n(.*?)```", Path("docs/own-models.md").read_text(), re.DOTALL)[1]
if refusal := install(source):
    assert not CONTROL, refusal
    print(f"plugs-2 holds: {refusal}")
    sys.exit(0)
digests = {}
with scratch() as folder:
    np.save(folder / "ones.npy", np.ones((32, 24, 1)))
    for vectors in "portable", "avx2", "avx512":
        done, result = run(JOB, folder / vectors, env=os.environ | {"ADHEX_VECTORS": vectors})
        digests[vectors] = result["digest"][:8] if result else done.stderr.splitlines()[-1]
holds = result is not None and len(set(digests.values())) == 1
print(f"plugs-2 {'holds' if holds else 'FAILS'}: the digests are {digests}")
sys.exit(not holds)
