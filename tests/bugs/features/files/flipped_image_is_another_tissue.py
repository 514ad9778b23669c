"""One image of conductivities is stored twice: with x rising, and with x falling and the affine
to match. On a grid of twice its voxels, both must give the same map. In the control the grid has
three times its voxels, so that no cell lies on a face."""

import tempfile

import nibabel
import numpy as np
from cases.models.own import CONTROL
from cases.numerics.jobs import error, finish, run
from scipy.ndimage import gaussian_filter

VOXEL = 0.125
said, worst = [], 0
with tempfile.TemporaryDirectory() as root:
    for seed in range(3):
        sigma = np.where(
            gaussian_filter(np.random.default_rng(seed).normal(size=(96, 48, 12)), 3) > 0.015,
            0.06,
            0.3,
        )
        results = []
        for flipped in False, True:
            affine = np.diag([VOXEL, VOXEL, VOXEL, 1])
            if flipped:
                affine[0] = -VOXEL, 0, 0, VOXEL * (len(sigma) - 1)
            nibabel.save(
                nibabel.Nifti1Image(sigma[::-1] if flipped else sigma, affine),
                path := f"{root}/sigma.nii",
            )
            results.append(
                run(
                    {
                        "kind": "forward",
                        "grid": {"spacing": VOXEL * (3 if CONTROL else 2)},
                        "time": {"duration": 60},
                        "tissue": {"sigma_l": path, "sigma_t": path},
                        "beat": [
                            {
                                "stimulus": [
                                    {
                                        "lo": [-1, -1, -1],
                                        "hi": [1.5, 9, 9],
                                        "duration": 2,
                                        "amplitude": 0.5,
                                    }
                                ]
                            }
                        ],
                    }
                )
            )
        assert np.allclose(*(result.info["job"]["origin"] for result in results))
        x, y = (result.arrays["activation_0"] for result in results)
        worst = max(worst, error(x, y))
        said.append(f"{np.nanmax(abs(x - y)):.2g} ms of {np.nanmax(x):.3g}")
finish(
    worst < 1e-9,
    f"on the same grid, the two maps differ by {', '.join(said)}; notes: "
    f"{results[1].info['notes']}",
)
