"""Default fits to a sheet's ECG that is cut before, at or after its stimulus."""

import argparse

import adhex
import numpy as np

BODY = {
    "names": ["RA", "LA", "LL", "V1", "V2", "V3", "V4", "V5", "V6"],
    "positions": [
        *([-40, 60, 5], [60, 60, 5], [20, -100, 0], [-5, 20, 20], [8, 22, 20]),
        *([18, 18, 20], [28, 10, 18], [38, 8, 10], [45, 8, 0]),
    ],
    "leads": "12-lead",
}
CELLS, SPACING, DURATION, BEFORE = 33, 0.6, 110, 50


def fit_one(seed: int, offset: float, noise: float, cluster: adhex.Cluster) -> str:
    """Odd seeds have a scar, and every third has two sites."""
    dice = np.random.default_rng(seed)
    places = np.moveaxis(np.indices((CELLS, CELLS)), 0, -1) * SPACING
    scar = np.linalg.norm(places - dice.uniform(8, 14, 2), axis=-1) < dice.uniform(3, 4)
    scale = np.where(scar, 0.3 if seed % 2 else 1, 1.0)
    guess = dice.choice([0.7, 1, 1.4])
    centres = [dice.uniform(2, 6, 2), dice.uniform([14, 2], [17, 6])][: 1 + (seed % 3 == 2)]
    sites = [{"center": [*at, 0], "radius": 2, "duration": 2, "amplitude": 0.8} for at in centres]
    truth = adhex.Job(
        {
            "kind": "forward",
            "accept": ["all"],
            "grid": {"shape": [CELLS, CELLS, 1], "spacing": SPACING},
            "time": {"duration": DURATION + 2 * BEFORE, "trace_interval": 1},
            "tissue": {"sigma_l": 0.8 * scale, "sigma_t": 0.4 * scale},
            "signals": BODY,
            "beat": [{"stimulus": [site | {"start": BEFORE + offset % 1} for site in sites]}],
        }
    )
    first = BEFORE - int(offset // 1)
    clean = cluster.run(truth).signals()[:, first : first + DURATION]
    beat = {"stimulus": sites, "observed_signals": dice.normal(clean, noise * clean.std())}
    result = cluster.run(
        truth.replace(
            kind="fit",
            time={"duration": DURATION},
            tissue={"sigma_l": 0.8 * guess, "sigma_t": 0.4 * guess},
            beat=[beat],
            fit={"parameters": ["scale"], "bounds": {"scale": [0.15, 3]}, "iterations": 200},
        )
    )
    ratio = result["sigma_l"][..., 0] / 0.8 / scale
    found = result.info["beats"][0]
    onset = found.get("signal_offset", 0) + min(source["start"] for source in found["sources"])
    return (
        f"onset {onset:6.2f} (offset {found.get('signal_offset', 0):6.2f}), "
        f"median {np.median(ratio):.2f}, error {np.sqrt(np.mean(np.log(ratio) ** 2)):.3f}, "
        f"residual {found['signal_rms']:.4f}, {len(result.info['history'])} rows, "
        f"{result.info['effort']['cell_steps']:.2g} cell-steps: {result.info['verdict'][:40]}"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("offsets", type=float, nargs="+", help="ms; negative if it is cut late")
    parser.add_argument("--seeds", type=int, nargs=2, default=[0, 5], metavar=("FIRST", "LAST"))
    parser.add_argument("--noise", type=float, default=0.05)
    options = parser.parse_args()
    with adhex.Cluster(nodes=1, threads=1) as cluster:
        for offset in options.offsets:
            for seed in range(options.seeds[0], options.seeds[1] + 1):
                print(offset, seed, fit_one(seed, offset, options.noise, cluster), flush=True)


if __name__ == "__main__":
    main()
