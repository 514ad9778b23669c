"""Made-up ECGs, a small sheet, and the commands that read them."""

import contextlib
import json
import os
import subprocess
import sys
import tempfile
import tomllib
from pathlib import Path

import numpy as np

CONTROL = "control" in sys.argv[1:]
LEADS = ["I", "II", "III", "aVR", "aVL", "aVF", "V1", "V2", "V3", "V4", "V5", "V6"]
TIMES = np.arange(5000) / 500
# How I, II and V1 to V6 see a dipole towards the left, the feet and the back.
VIEWS = np.array(
    [
        (0.7, -0.2, 0.05),
        (0.3, 1.0, -0.1),
        (-0.5, 0.15, -0.9),
        (0.05, 0.15, -1.4),
        (0.8, 0.1, -1.2),
        (1.2, 0.15, -0.6),
        (1.1, 0.15, -0.1),
        (0.85, 0.1, 0.2),
    ]
)
P_WAVE = (-0.13, 0.02, (0.06, 0.12, -0.02))
SINUS = [
    P_WAVE,
    (0.018, 0.008, (-0.12, -0.03, -0.2)),
    (0.042, 0.011, (1.1, 0.7, 0.25)),
    (0.066, 0.01, (-0.1, -0.1, 0.75)),
    (0.3, 0.045, (0.28, 0.18, -0.15)),
]


@contextlib.contextmanager
def scratch():
    with tempfile.TemporaryDirectory(prefix="wards-") as folder, contextlib.chdir(folder):
        yield


def verdict(number, fault, held):
    print(f"wards-{number} FAILS: {fault}" if fault else f"wards-{number} holds: {held}")
    sys.exit(bool(fault))


def command(module, *arguments):
    """The exit code, which must be 0 or 2, and all that was printed, on one line."""
    words = [sys.executable, "-m", f"adhex.{module}", *map(str, arguments)]
    done = subprocess.run(words, capture_output=True, text=True)
    assert done.returncode in (0, 2) and "usage:" not in done.stderr, done.stderr
    return done.returncode, " ".join((done.stdout + done.stderr).split())


def broad(sigma):
    """One broad R wave of 1.5 mV, about 5 sigmas long, and its opposite T wave."""
    return [(2.6 * sigma, sigma, (1.3, 0.39, 1.04)), (0.37, 0.055, (-0.33, -0.1, -0.29))]


def beats(waves, onsets):
    """Eight leads in mV. A wave has its middle and width in s, and its dipole."""
    return sum(
        np.outer(np.exp(-0.5 * ((TIMES - onset - at) / width) ** 2), VIEWS @ way)
        for onset in onsets
        for at, width, way in waves
    )


def twelve(eight):
    eight = eight + np.random.default_rng(0).normal(0, 0.004, eight.shape)
    one, two = eight[:, :2].T
    limbs = [one, two, two - one, -(one + two) / 2, one - two / 2, two - one / 2]
    return np.column_stack([*limbs, eight[:, 2:]])


def save_wfdb(values):
    stored = np.rint(1000 * values).astype("<i2")
    stored.tofile("record.dat")
    signals = zip(LEADS, stored[0], stored.sum(axis=0).astype(np.int16), strict=True)
    lines = [f"record.dat 16 1000/mV 16 0 {first} {sum} 0 {lead}" for lead, first, sum in signals]
    Path("record.hea").write_text("\n".join([f"record 12 500 {len(stored)}", *lines, ""]))
    return "record.hea"


def save_table(file, head, values):
    np.savetxt(file, values, fmt="%.6f", delimiter=",", header="\n".join(head), comments="")
    return file


def read_beat(file="beat.csv"):
    """A row for each ms."""
    return np.loadtxt(file, delimiter=",", skiprows=1)[:, 1:]


def sheet_times(name, sigma_l):
    """The map of a sheet of 8 x 6 mm, or None if its job is refused."""
    site = {"center": [-3, -2, 0], "radius": 1.5, "duration": 2, "amplitude": 0.5}
    job = {
        "kind": "forward",
        "grid": {"shape": [32, 24, 1], "spacing": 0.25, "origin": [-4, -3, 0]},
        "time": {"dt": 0.02, "steps": 3000},
        "tissue": {"sigma_l": sigma_l, "sigma_t": 0.05},
        "beat": [{"stimulus": [site]}],
    }
    Path(f"{name}.json").write_text(json.dumps(job))
    words = [os.environ["ADHEX"], "run", f"{name}.json", "--out", name, "--threads", "1"]
    done = subprocess.run(words, text=True, capture_output=True, timeout=150)
    assert done.returncode in (0, 2), done.stderr
    print(name, done.stderr.strip()[-300:])
    return None if done.returncode else np.load(f"{name}/activation_0.npy")


def save_stack(radii):
    """Slices of 10 mm through a left ventricle, from the apex up along z. 0 closes the cavity."""
    import nibabel

    across = 1.5 * np.arange(-30, 31)
    distances, radii = np.hypot(*np.meshgrid(across, across))[..., None], np.array(radii)
    labels = np.where(distances < radii, 3, 2 * (distances < np.maximum(radii, 10) + 7))
    image = nibabel.Nifti1Image(labels.astype(np.uint8), np.diag([1.5, 1.5, 10, 1]))
    nibabel.save(image, "labels.nii")
    return ["labels.nii", "--wall", 2, "--lv", 3, "--spacing", 1.5, "--out", "case"]


def sites_height():
    """The mean z of the sinus sites that adhex.heart wrote."""
    stimuli = tomllib.loads(Path("case/job.toml").read_text())["beat"][0]["stimulus"]
    return np.mean([one["center"][2] for one in stimuli])
