"""Plants a scar in a job's tissue, records noisy beats from it, and scores the fit against it."""

import numpy as np
from numpy.typing import NDArray
from workshop import Workshop

SCAR_FACTOR = 0.3
NOISE_MS = 0.2


def ball(shape: tuple[int, ...], center: tuple[int, ...], radius: float) -> NDArray[np.bool_]:
    """The cells within `radius` cells of `center`."""
    axes = np.ogrid[tuple(slice(n) for n in shape)]
    return np.asarray(sum((x - c) ** 2 for x, c in zip(axes, center, strict=True)) <= radius**2)


def find_scar(shop: Workshop, scar: NDArray[np.bool_]) -> None:
    """The fit starts from the healthy tissue, and sees only the recordings."""
    healthy = shop.job["tissue"]
    truth = np.where(scar, SCAR_FACTOR, 1.0)
    fields = {key: shop.save(f"true_{key}", healthy[key] * truth) for key in ("sigma_l", "sigma_t")}
    maps = shop.simulate(**fields)
    random = np.random.default_rng(0)
    for beat, times in enumerate(maps):
        shop.save(f"recorded_{beat}", times + random.normal(0, NOISE_MS, times.shape))
    shop.fit()

    sigma_l = shop.load("fit/sigma_l")
    simulated = sigma_l > 0
    fitted, truth, scar = sigma_l[simulated] / healthy["sigma_l"], truth[simulated], scar[simulated]
    found = fitted < (1 + SCAR_FACTOR) / 2
    dice = 2 * np.sum(found & scar) / (found.sum() + scar.sum())
    error = np.linalg.norm(fitted - truth) / np.linalg.norm(1 - truth)
    print(f"Dice score of the scar, thresholded halfway: {dice:.2f}")
    print(f"Error of the field: {error:.2f} of the first guess's")
    shop.print_report_path()
