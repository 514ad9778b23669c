"""`continue_from` "starts from its fields". So with no iteration, a fit that frees fewer parameters
must have the earlier fit's misfit. A refusal that names continue_from holds too, but not
where the job itself gives the other fields.
"""

import adhex
from cases.fits.common import fit, main, noisy, pace, sheet


def findings(cluster):
    shape, h = (48, 40, 1), 0.25
    job = sheet(
        shape,
        h,
        {"sigma_l": 0.3, "sigma_t": 0.12, "fibres": [1, 0.6, 0]},
        [pace(2, 2), pace(9, 2)],
        70,
    )
    truth = cluster.run(job)
    times = [noisy(truth.activation(beat), 0.1, beat) for beat in (0, 1)]
    limits = {"scale": [0.1, 2], "sigma_l": [0.03, 0.5], "sigma_t": [0.03, 0.5]}

    def of(*names, **table):
        bounds = {name: limits[name] for name in names if name != "fibres"}
        guess = {"sigma_l": 0.2, "sigma_t": 0.15, "fibres": [1, 0, 0]}
        return fit(job, times, guess, parameters=list(names), bounds=bounds, pinned=True, **table)

    first = cluster.run(of("sigma_l", "sigma_t", "fibres", iterations=20))
    for names in (
        ("sigma_l", "sigma_t", "fibres"),
        ("sigma_l", "sigma_t"),
        ("fibres",),
        ("scale", "fibres"),
    ):
        try:
            again = cluster.run(of(*names, continue_from=first, iterations=0))
        except adhex.BadInputError as error:
            yield "continue_from" in str(error) and len(names) < 3, f"{names}: refused, {error}"
            continue
        before, after = first.info["misfit"], again.info["misfit"]
        yield after < 1.1 * before, f"{'+'.join(names)}: misfit {before:.4f} becomes {after:.4f}"
    given = {name: first[name] for name in ("sigma_l", "sigma_t")}
    again = cluster.run(of("fibres", continue_from=first, iterations=0).replace(tissue=given))
    yield (
        again.info["misfit"] < 1.1 * first.info["misfit"],
        f"control, with the others given: {again.info['misfit']:.4f}",
    )


main(findings)
