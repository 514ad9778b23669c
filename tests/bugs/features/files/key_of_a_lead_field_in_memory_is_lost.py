"""0.4.0 stores a Python job with a lead field in memory under a key. After the upgrade, the same
script must give that job. In the control the field has both signs."""

import os
import subprocess
import sys
import tempfile

from cases.grain.kit import ADHEX, end, is_control
from cases.operator.ops import old_program

OLD = old_program("829d7477").removesuffix("/bin/adhex")
SCRIPT = f"""
import adhex, numpy as np
away = 0.25 * np.indices((24, 24, 1)) - np.reshape([3, 3, 5], (3, 1, 1, 1))
field = 1 / (4 * np.pi * 0.7 * np.sqrt((away**2).sum(0)))
job = dict(
    kind="forward",
    grid=dict(shape=[24, 24, 1], spacing=0.25),
    time=dict(duration=30, trace_interval=1),
    tissue=dict(sigma_l=0.3, sigma_t=0.12),
    signals=dict(lead_fields=[field - {is_control()} * field.mean()]),
    beat=[dict(stimulus=[dict(center=[1, 1, 0], radius=1.5, duration=2, amplitude=0.5)])],
)
adhex.Cluster("lab/cluster.toml").submit(adhex.Job(job), key="k").result()
"""


def submit(program, **settings):
    def call(*words):
        env = os.environ | settings
        return subprocess.run(words, cwd=folder, env=env, capture_output=True, text=True)

    try:
        up = call(program, "cluster", "up", "--dir=lab", "--nodes=2", "--threads=1")
        assert up.returncode == 0, up.stderr
        return call(sys.executable, "-c", SCRIPT)
    finally:
        call(program, "cluster", "down", "--dir=lab")


with tempfile.TemporaryDirectory() as folder:
    before = submit(f"{OLD}/bin/adhex", PYTHONPATH=f"{OLD}/python")
    assert before.returncode == 0, before.stderr
    after = submit(ADHEX)
end(after.returncode != 0, f"the same script now says: {after.stderr.splitlines()[-1:]}")
