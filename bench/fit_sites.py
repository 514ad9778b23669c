"""How near the map of a fit to an ECG is to that of a heart with planted sites.

Each seed plants three to seven sites on the endocardium of a case of `adhex.heart`, with starts
within 25 ms. Its tissue is up to 10% faster or slower than the case's, its limb leads have another
gain, its ECG has a lead-in and a noise of 1% of its peak, and the fit is the case's `fit.toml`.
"""

import argparse
import logging
import time
from pathlib import Path
from typing import Any

import adhex
import nibabel
import numpy as np
from scipy import spatial


def trial(seed: int, options: argparse.Namespace, cluster: adhex.Cluster) -> str:
    def image(name: str) -> Any:
        return nibabel.load(options.case / f"{name}.nii.gz")

    dice = np.random.default_rng(seed)
    lining = image("endocardium")
    places = np.argwhere(lining.get_fdata()) @ lining.affine[:3, :3].T + lining.affine[:3, 3]
    starts, speed = dice.uniform(0, 25, dice.integers(3, 8)), dice.uniform(0.9, 1.1)
    job = adhex.Job.load(options.case / "job.toml").replace(time={"duration": options.duration})
    pulse = job.keys["beat"][0]["stimulus"][0]
    sites = [pulse | {"center": dice.choice(places), "start": at} for at in starts - starts.min()]
    tissue = {key: speed * image(key).get_fdata() for key in ("velocity_l", "velocity_t")}
    truth = cluster.run(job.replace(tissue=tissue, beat=[{"stimulus": sites}]))
    lead_in = int(dice.integers(0, 10))
    ecg = np.pad(truth.signals(), [(0, 0), (lead_in, 0)])
    ecg[:6] *= dice.uniform(0.8, 1.25)

    job = adhex.Job.load(options.case / "fit.toml").replace(time={"duration": options.duration})
    beat = job.keys["beat"][0] | {"observed_signals": dice.normal(ecg, 0.01 * abs(ecg).max())}
    began = time.monotonic()
    fit = cluster.run(job.replace(beat=[beat], fit={"iterations": options.iterations}))
    found = fit.info["beats"][0]
    errors = fit.activation() + found["signal_offset"] - lead_in - truth.activation()
    gaps = spatial.KDTree(places).query([one["center"] for one in found["sources"]])[0]
    return (
        f"{len(sites)} sites, {len(gaps)} found, at most {gaps.max():.1f} mm from the region; "
        f"map {np.sqrt(np.nanmean(errors**2)):.1f} ms RMS, signals {found['signal_rms']:.0%}, "
        f"{time.monotonic() - began:.0f} s"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("case", type=Path)
    parser.add_argument("--seeds", type=int, nargs=2, default=[0, 9], metavar=("FIRST", "LAST"))
    parser.add_argument("--duration", type=float, default=140, help="ms")
    parser.add_argument("--iterations", type=int, default=10)
    parser.add_argument("--threads", type=int)
    options = parser.parse_args()
    logging.getLogger("adhex").setLevel(logging.ERROR)
    with adhex.Cluster(nodes=1, threads=options.threads) as cluster:
        for seed in range(options.seeds[0], options.seeds[1] + 1):
            print(f"{seed}: {trial(seed, options, cluster)}", flush=True)


if __name__ == "__main__":
    main()
