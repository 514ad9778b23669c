"""Default fits to noisy signals: a scar from a sheet's electrograms, or a site from an ECG."""

import argparse
import time
from pathlib import Path
from typing import Any

import adhex
import nibabel
import numpy as np
from scipy import ndimage

PULSE = {"duration": 2.0, "amplitude": 0.5}
SIDE, SPACING = 20.0, 0.25
# In mm from the heart's centre.
BODY = {
    "RA": [-170, 0, 200],
    "LA": [130, 0, 200],
    "LL": [50, 0, -350],
    **{
        f"V{i + 1}": [95 * np.sin(0.4 * i - 0.5), -95 * np.cos(0.4 * i - 0.5), 20 - 10 * i]
        for i in range(6)
    },
}


def recorded(
    truth: adhex.Job, noise: float, dice: np.random.Generator, cluster: adhex.Cluster
) -> list[dict[str, Any]]:
    """Its beats, with white noise of that share of their signals' RMS."""
    result = cluster.run(truth)
    beats = []
    for number, beat in enumerate(truth.keys["beat"]):
        clean = result.signals(number)
        errors = noise * np.sqrt(np.mean(clean**2)) * dice.normal(size=clean.shape)
        beats.append(beat | {"observed_signals": clean + errors})
    return beats


def catheter(bipolar: bool) -> dict[str, Any]:
    """8 x 8 electrodes, 1 mm above the sheet. A pair is two neighbours."""
    places = np.linspace(1.25, SIDE - 1.25, 8)
    keys: dict[str, Any] = {"positions": [[x, y, 1.0] for x in places for y in places]}
    if bipolar:
        keys["leads"] = [[str(n), str(n + 1)] for n in range(1, 64) if n % 8]
    return keys


def fit_sheet(
    seed: int, options: argparse.Namespace, cluster: adhex.Cluster
) -> tuple[bool, str, adhex.Result]:
    dice = np.random.default_rng(seed)
    cells = round(SIDE / SPACING) + 1
    places = np.moveaxis(np.indices((cells, cells)), 0, -1) * SPACING
    scar = np.linalg.norm(places - dice.uniform(6, 14, 2), axis=-1) < dice.uniform(2.5, 4)
    depth, guess, angle = dice.uniform(0.2, 0.35), dice.choice([0.7, 1.3]), dice.uniform(0, np.pi)
    scale = np.where(scar, depth, 1.0)
    corners = dice.permutation([[1, 1, 0], [19, 1, 0], [1, 19, 0], [19, 19, 0]])[: options.beats]
    truth = adhex.Job(
        {
            "kind": "forward",
            "accept": ["all"],
            "grid": {"shape": [cells, cells, 1], "spacing": SPACING},
            "time": {"duration": 110, "trace_interval": options.interval},
            "tissue": {
                "sigma_l": 0.35 * scale,
                "sigma_t": 0.15 * scale,
                "fibres": [np.cos(angle), np.sin(angle), 0],
            },
            "signals": catheter(options.what == "bipolar"),
            "beat": [{"stimulus": {"center": at, "radius": 1.5, **PULSE}} for at in corners],
        }
    )
    result = cluster.run(
        truth.replace(
            kind="fit",
            tissue={"sigma_l": 0.35 * guess, "sigma_t": 0.15 * guess},
            beat=recorded(truth, options.noise, dice, cluster),
            fit={"parameters": ["scale"], "bounds": {"scale": [0.1, 2]}},
        )
    )
    fitted = result["sigma_l"][..., 0] / 0.35
    found = fitted < (1 + depth) / 2
    overlap = 2 * (found & scar).sum() / (found.sum() + scar.sum())
    left = np.linalg.norm(fitted - scale) / np.linalg.norm(guess - scale)
    return overlap >= 0.8, f"Dice {overlap:.2f}, error left {left:.2f}", result


def fit_site(
    seed: int, options: argparse.Namespace, cluster: adhex.Cluster
) -> tuple[bool, str, adhex.Result]:
    dice = np.random.default_rng(seed)
    mask = nibabel.Nifti1Image.from_filename(options.mask)
    inner = np.argwhere(ndimage.binary_erosion(mask.get_fdata() != 0))
    places = inner @ mask.affine[:3, :3].T + mask.affine[:3, 3]
    site = dice.choice(places)
    guess = dice.choice(places[abs(np.linalg.norm(places - site, axis=1) - 15) < 0.3])
    truth = adhex.Job(
        {
            "kind": "forward",
            "accept": ["all"],
            "grid": {"mask": options.mask},
            "time": {"duration": 160, "trace_interval": options.interval},
            "tissue": {"sigma_l": 1.2, "sigma_t": 0.4, "fibres": options.fibres},
            "signals": {
                "positions": places.mean(0) + list(BODY.values()),
                "names": list(BODY),
                "leads": "12-lead",
            },
            "beat": [{"stimulus": {"center": site, "radius": 3.5, **PULSE}}],
        }
    )
    (beat,) = recorded(truth, options.noise, dice, cluster)
    result = cluster.run(
        truth.replace(
            kind="fit",
            tissue={"sigma_l": 1.2 * options.guess, "sigma_t": 0.4 * options.guess},
            beat=[beat | {"stimulus": beat["stimulus"] | {"center": guess}}],
            fit={"parameters": ["scale"], "bounds": {"scale": [0.25, 2]}},
        )
    )
    miss = np.linalg.norm(result.sources()[0]["center"] - site)
    return bool(miss <= 3), f"{miss:.1f} mm off", result


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("what", choices=["unipolar", "bipolar", "site"])
    parser.add_argument("--seeds", type=int, nargs=2, default=[0, 9], metavar=("FIRST", "LAST"))
    parser.add_argument("--noise", type=float, default=0.05)
    parser.add_argument("--interval", type=float, default=1.0, help="between samples, in ms")
    parser.add_argument("--beats", type=int, default=1, help="of a sheet, up to 4")
    parser.add_argument("--threads", type=int, default=1)
    parser.add_argument("--mask", type=Path, help="for a site: ventricles at 1 mm, in NIfTI")
    parser.add_argument("--fibres", type=Path)
    parser.add_argument("--guess", type=float, default=1, help="for a site: over the conductivity")
    options = parser.parse_args()
    fit = fit_site if options.what == "site" else fit_sheet
    held = []
    with adhex.Cluster(nodes=1, threads=options.threads) as cluster:
        for seed in range(options.seeds[0], options.seeds[1] + 1):
            began = time.monotonic()
            holds, finding, result = fit(seed, options, cluster)
            held.append(holds)
            beat, last = result.info["beats"][0], result.info["history"][-1]
            print(
                f"{seed}: {finding}, residual {beat['signal_rms']:.3f}, "
                f"gain {beat['signal_gain']:.2f}, median trust {np.median(result['trust']):.2f}, "
                f"{last['evaluations']} gradients, {time.monotonic() - began:.0f} s",
                flush=True,
            )
    print(f"{sum(held)} of {len(held)} hold")


if __name__ == "__main__":
    main()
