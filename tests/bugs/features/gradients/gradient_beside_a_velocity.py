"""A Python function's gradient must be that of its own values, also where the job gives a velocity.

A refusal that names the velocity holds too.
"""

import adhex
from cases.fits.common import main, pace, scored, sheet


def findings(cluster):
    job = sheet(
        (32, 28, 1),
        0.4,
        {"sigma_l": 0.35, "sigma_t": 0.12, "fibres": [1, 0.5, 0]},
        [pace(2, 2)],
        80,
    )
    job = scored(job, [cluster.run(job).activation()])
    across = {"sigma_t": None, "velocity_t": 0.22}
    for what, tissue, name, x in (
        ("control", {"sigma_t": 0.1}, "sigma_l", 0.3),
        ("velocity_t given", across, "sigma_l", 0.3),
        ("both velocities given", across | {"sigma_l": None, "velocity_l": 0.42}, "tau_out", 6.0),
    ):
        try:
            f = adhex.value_and_grad(job.replace(tissue=tissue), [name], cluster)
            slope = f([x])[1][0]
            ratio = slope * 2e-4 * x / (f([x * (1 + 1e-4)])[0] - f([x * (1 - 1e-4)])[0])
        except adhex.BadInputError as error:
            yield what != "control" and "velocit" in str(error), f"{what}: refused, {error}"
        else:
            yield (
                abs(ratio - 1) < 5e-3,
                f"{what}: the gradient by {name} is {ratio:.3f} times the central difference",
            )


main(findings)
