"""Writes the peers' problem as an adhex job, which like them computes every cell."""

import sys
from pathlib import Path

import numpy as np

sys.path.insert(0, str(Path(__file__).parent / "peers"))
import problem as peers


def write_peer_job(folder: Path, shape: tuple[int, ...], steps: int, grid_keys: str = "") -> Path:
    """Returns the job file's path. `grid_keys` are more lines for its [grid] table."""
    problem = peers.make_problem(shape, steps)
    folder.mkdir(parents=True, exist_ok=True)
    for name in "sigma_l", "sigma_t", "fibres", "observed":
        np.save(folder / f"{name}.npy", getattr(problem, name))
    np.save(folder / "paced.npy", np.einsum("i,j,k->ijk", *problem.stimulus) > 0)
    path = folder / "job.toml"
    path.write_text(f"""kind = "gradient"
[grid]
spacing = {peers.SPACING}
{grid_keys}
[time]
dt = {peers.DT}
steps = {steps}
dense = true
[model]
name = "mitchell-schaeffer"
[tissue]
sigma_l = "sigma_l.npy"
sigma_t = "sigma_t.npy"
fibres = "fibres.npy"
[[beat]]
observed = "observed.npy"
[[beat.stimulus]]
region = "paced.npy"
start = 0.0
duration = {peers.STIMULUS_STEPS * peers.DT}
amplitude = {peers.STIMULUS_AMPLITUDE}
""")
    return path


if __name__ == "__main__":
    *cells, step_count = map(int, sys.argv[2:6])
    print(write_peer_job(Path(sys.argv[1]), tuple(cells), step_count, "\n".join(sys.argv[6:])))
