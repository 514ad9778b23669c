"""As `taken_velocity_changes_on_a_finer_grid`, but each grid takes its spacing from a NIfTI mask.
"On another spacing a velocity stays a velocity", and `cluster.run(result.job)` must give the same
digest. The control also writes the same spacing into the job."""

import adhex
import nibabel
import numpy as np
from cases.fits.common import main, noisy, pace, scored
from cases.lab.common import CONTROL

BOUNDS = {"velocity_l": [0.3, 0.8], "velocity_t": [0.15, 0.4]}


def sheet(stride, along, across):
    cells, spacing, mask = 160 // stride + 1, 0.1 * stride, f"mask_{stride}.nii"
    affine = np.diag([spacing, spacing, spacing, 1])
    nibabel.save(nibabel.Nifti1Image(np.ones((cells, cells, 1), "u1"), affine), mask)
    return adhex.Job(
        {
            "kind": "forward",
            "grid": {"mask": mask} | ({"spacing": spacing} if CONTROL else {}),
            "time": {"duration": 90},
            "tissue": {"velocity_l": along, "velocity_t": across},
            "beat": [{"stimulus": [pace(2, 2, radius=2)]}],
        }
    )


def findings(cluster):
    times = cluster.run(sheet(1, 0.6, 0.25)).activation()

    def run(stride, names, **table):
        job = scored(sheet(stride, 0.5, 0.3), [noisy(times[::stride, ::stride], 0.1)], "fit")
        table |= {"parameters": names, "bounds": {name: BOUNDS[name] for name in names}}
        return cluster.run(job.replace(fit=table | {"iterations": 20}))

    finer = run(2, ["velocity_l"], continue_from=run(4, list(BOUNDS)))
    again = cluster.run(finer.job)
    found, repeated = (float(np.median(result["velocity_l"])) for result in (finer, again))
    yield abs(found / 0.6 - 1) < 0.03, f"a true velocity_l of 0.6 ends at {found:.3f}"
    yield (
        again.digest == finer.digest,
        f"its job.json gives {repeated:.3f}, and the digest {again.digest[:8]} for "
        f"{finer.digest[:8]}",
    )


main(findings)
