"""Finds a sheet's winding fibres from the noisy activation maps of four beats."""

import numpy as np
from workshop import Workshop, arguments

NOISE_MS = 0.2


def main() -> None:
    shop = Workshop("fibres", arguments(__doc__).parse_args())
    shape = shop.job["grid"]["shape"]
    x, y, _ = np.indices(shape) / (shape[0] - 1)
    angle = np.radians(20 + 45 * np.sin(2 * np.pi * x) * np.cos(np.pi * y))
    truth = np.stack([np.cos(angle), np.sin(angle), 0 * angle], axis=-1)

    random = np.random.default_rng(0)
    for beat, times in enumerate(shop.simulate(fibres=shop.save("true_fibres", truth))):
        shop.save(f"recorded_{beat}", times + NOISE_MS * random.normal(size=shape))
    shop.fit()

    guess = shop.job["tissue"]["fibres"]
    for label, fibres in (("before", guess), ("after", shop.load("fit/fibres"))):
        error = np.degrees(np.arccos(np.minimum(abs((fibres * truth).sum(axis=-1)), 1)))
        print(f"RMS error of the fibres {label}: {np.sqrt(np.mean(error**2)):.1f} degrees")
    shop.print_report_path()


if __name__ == "__main__":
    main()
