"""Default fits of a planted field of `tau_close` to noisy durations, on a sheet."""

import argparse
import time

import adhex
import numpy as np
from numpy.typing import NDArray
from scipy import ndimage

Array = NDArray[np.float64]
CELLS, SPACING = 81, 0.5
PLACES = np.moveaxis(np.indices((CELLS, CELLS, 1)), 0, -1) * SPACING
SIDE = (CELLS - 1) * SPACING
USUAL = 150.0


def disc(dice: np.random.Generator) -> NDArray[np.bool_]:
    centre = [*dice.uniform(0.3 * SIDE, 0.7 * SIDE, 2), 0]
    return np.asarray(np.linalg.norm(PLACES - centre, axis=-1) < dice.uniform(0.15, 0.25) * SIDE)


def planted(shape: str, dice: np.random.Generator) -> Array:
    if shape == "disc":
        return USUAL * np.where(disc(dice), dice.choice([0.65, 1.35]), 1.0)
    hills = ndimage.gaussian_filter(dice.normal(size=PLACES.shape[:3]), 6 / SPACING)
    return np.asarray(USUAL * (1 + 0.3 * hills / abs(hills).max()))


def recording(clean: Array, noise: float, electrodes: int, dice: np.random.Generator) -> Array:
    """A map, or so many electrodes at random cells."""
    noisy = clean + noise * dice.normal(size=clean.shape)
    if electrodes == 0:
        return noisy
    rows = np.column_stack([PLACES.reshape(-1, 3), noisy.ravel()])
    return dice.choice(rows, electrodes, replace=False)


def fit(seed: int, options: argparse.Namespace, cluster: adhex.Cluster) -> float:
    """Prints a line, and returns the share of the guess's error that is left."""
    began = time.monotonic()
    dice = np.random.default_rng(seed)
    tau_close, guess = planted(options.shape, dice), USUAL * dice.choice(options.guesses)
    scale = np.where(disc(dice) & options.scar, 0.4, 1.0)
    corner = [*dice.choice([1, SIDE - 1], 2), 0]
    beat = {"stimulus": {"center": corner, "radius": 3, "duration": 2, "amplitude": 0.5}}
    truth = adhex.Job(
        {
            "kind": "forward",
            "accept": ["all"],
            "grid": {"shape": [CELLS, CELLS, 1], "spacing": SPACING},
            "time": {"duration": 560},
            "model": {"tau_close": tau_close},
            "tissue": {"sigma_l": 0.6 * scale, "sigma_t": 0.3 * scale},
            "beat": [{"repolarisation": True, **beat}],
        }
    )
    clean = cluster.run(truth)
    key = "observed_repolarisation" if options.times else "observed_apd"
    values = clean.repolarisation() if options.times else clean.apd()
    if options.wrong:
        values = values + dice.normal(0, 100, values.shape) * (
            dice.random(values.shape) < options.wrong
        )
        values = values.clip(10)
    recorded = {key: recording(values, options.noise, options.electrodes, dice)}
    bounds = {"tau_close": [50.0, 300.0]}
    if options.scar or options.times:
        recorded["observed"] = recording(clean.activation(), 0.5, options.electrodes, dice)
    if options.scar:
        bounds["scale"] = [0.2, 1.5]
    result = cluster.run(
        truth.replace(
            kind="fit",
            model={"tau_close": guess},
            tissue={"sigma_l": 0.6, "sigma_t": 0.3},
            beat=[{**beat, **recorded}],
            fit={"parameters": list(bounds), "bounds": bounds},
        )
    )
    left = np.linalg.norm(result["tau_close"] - tau_close) / np.linalg.norm(guess - tau_close)
    line = f"{seed}: guess {guess:.0f}, error left {left:.2f}"
    if options.scar:
        of_scale = np.linalg.norm(result["sigma_l"] / 0.6 - scale) / np.linalg.norm(1 - scale)
        line += f" and {of_scale:.2f} of the conductivity's"
    is_right = abs(np.log(result["tau_close"] / tau_close)) < np.log(1.4)
    print(
        f"{line}, residual {result.info['beats'][0]['repolarisation_rms']:.2f} ms, "
        f"{len(result.info['beats'][0].get('repolarisation_set_aside', []))} set aside, "
        f"median trust {np.median(result['trust']):.2f}, "
        f"{np.sum(is_right & (result['trust'] > 0.9))} cells rightly trusted, "
        f"{result.info['history'][-1]['evaluations']} gradients, {time.monotonic() - began:.0f} s. "
        f"{result.info['verdict'].split('.')[0]}",
        flush=True,
    )
    return float(left)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("shape", choices=["disc", "hills"])
    parser.add_argument("--seeds", type=int, nargs=2, default=[0, 9], metavar=("FIRST", "LAST"))
    parser.add_argument("--noise", type=float, default=2.0, help="in ms")
    parser.add_argument("--wrong", type=float, default=0, help="the share of wrong annotations")
    parser.add_argument("--electrodes", type=int, default=0, help="in place of a map")
    parser.add_argument("--guesses", type=float, nargs="+", default=[1.0], help="over the usual")
    parser.add_argument("--scar", action="store_true", help="also fit one, to activation times")
    parser.add_argument("--times", action="store_true", help="record both times, not durations")
    parser.add_argument("--threads", type=int, default=1)
    options = parser.parse_args()
    with adhex.Cluster(nodes=1, threads=options.threads) as cluster:
        seeds = range(options.seeds[0], options.seeds[1] + 1)
        left = np.array([fit(seed, options, cluster) for seed in seeds])
    print(f"{(left < 1 / 3).sum()} of {len(left)} leave under a third")


if __name__ == "__main__":
    main()
