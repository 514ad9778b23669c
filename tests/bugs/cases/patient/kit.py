"""Made-up segmentations and ECG strips, and the two commands that read them."""

import os
import subprocess
import sys
import tomllib
from contextlib import contextmanager
from pathlib import Path
from tempfile import TemporaryDirectory

import nibabel
import numpy as np
from scipy import ndimage

CONTROL = sys.argv[1:] == ["control"]
RV, WALL, LV = 1, 2, 3


def unit(v):
    return v / np.linalg.norm(v, axis=-1, keepdims=True)


# A heart that lies as usual in RAS. The columns point to the septum, the front wall and the base.
TO_BASE = unit(np.array([0.61, -0.63, 0.48]))
TO_FRONT = unit(np.cross(TO_BASE, [0.72, 0.69, 0.0]))
LIE = np.array([np.cross(TO_FRONT, TO_BASE), TO_FRONT, TO_BASE]).T


@contextmanager
def scratch():
    with TemporaryDirectory(prefix="patient-") as folder:
        os.chdir(folder)
        try:
            yield Path(folder)
        finally:
            os.chdir("/")


def verdict(name, fails, words):
    print(f"{name} {'FAILS' if fails else 'holds'}: {words}")
    sys.exit(int(bool(fails)))


def command(module, *arguments):
    """The exit code, which must be 0 or 2, and all that was printed."""
    done = subprocess.run(
        [sys.executable, "-m", f"adhex.{module}", *map(str, arguments)],
        capture_output=True,
        text=True,
    )
    if done.returncode not in (0, 2) or "usage:" in done.stderr:
        raise RuntimeError(done.stdout + done.stderr)
    return done.returncode, (done.stdout + done.stderr).strip()


def adhex(*arguments):
    done = subprocess.run(
        [os.environ["ADHEX"], *map(str, arguments)], capture_output=True, text=True
    )
    if done.returncode:
        raise RuntimeError(done.stderr[-2000:])
    return done.stdout


UPRIGHT = np.eye(3)


def save_stack(file, label_of, heights, pixel=1.5, shifts=None, frame=UPRIGHT):
    """Short-axis slices at those even heights. `label_of` takes mm towards the septum, the front
    and the base."""
    across = np.arange(-60, 75, pixel)
    x, y, z = np.meshgrid(across, across, heights, indexing="ij")
    shifts = np.zeros((len(heights), 2)) if shifts is None else np.asarray(shifts, float)
    labels = label_of(x - shifts[:, 0], y - shifts[:, 1], z).astype(np.uint8)
    affine = np.eye(4)
    affine[:3, :3] = frame @ LIE @ np.diag([pixel, pixel, heights[1] - heights[0]])
    affine[:3, 3] = frame @ LIE @ [across[0], across[0], heights[0]]
    image = nibabel.Nifti1Image(labels, affine)
    image.set_qform(affine, 1)
    nibabel.save(image, file)
    return labels


def ellipsoids(radius=26.0, length=70.0, wall=8.0, apex=6.0, towards_septum=0.0):
    """A smooth left ventricle that is cut 10 mm above its widest ring, and the right one's
    blood."""

    def label_of(x, y, z):
        def inside(middle, a, b, c):
            return (((x - middle) / a) ** 2 + (y / b) ** 2 + (z / c) ** 2 < 1) & (z < 10)

        labels = RV * inside(18, radius + 19, radius + 8, length - 10)
        labels[inside(towards_septum, radius + wall, radius + wall, length + apex)] = WALL
        labels[inside(0, radius, radius, length)] = LV
        return labels

    return label_of


class Case:
    """What `adhex.heart` wrote, in the heart's own axes."""

    def __init__(self, folder, frame=UPRIGHT):
        self.folder, self.own = Path(folder), np.linalg.inv(frame @ LIE)
        image = nibabel.load(self.folder / "mask.nii.gz")
        self.mask, self.affine = np.asarray(image.dataobj) > 0, image.affine
        self.places = nibabel.affines.apply_affine(self.affine, np.argwhere(self.mask)) @ self.own.T

    def field(self, name):
        return np.asarray(nibabel.load(self.folder / f"{name}.nii.gz").dataobj)[self.mask]

    def sites(self, job="job"):
        keys = tomllib.loads((self.folder / f"{job}.toml").read_text())
        return np.array([one["center"] for one in keys["beat"][0]["stimulus"]]) @ self.own.T

    def electrodes(self):
        return (
            np.loadtxt(self.folder / "electrodes.csv", delimiter=",", skiprows=1, usecols=(1, 2, 3))
            @ self.own.T
        )

    def open_rays(self, heights, centres):
        """The share of level rays from the cavity's middle that meet no simulated cell within 55
        mm."""
        turns, along = (
            np.linspace(0, 2 * np.pi, 180, endpoint=False)[:, None],
            np.arange(0, 55, 0.1),
        )
        to_voxels, missed = np.linalg.inv(self.affine), []
        for height, (x, y) in zip(heights, centres, strict=False):
            points = np.stack(
                np.broadcast_arrays(x + np.cos(turns) * along, y + np.sin(turns) * along, height),
                -1,
            )
            voxels = nibabel.affines.apply_affine(to_voxels, points @ np.linalg.inv(self.own).T)
            missed.append(
                ~ndimage.map_coordinates(self.mask, np.moveaxis(voxels, -1, 0), order=0).any(axis=1)
            )
        return np.array(missed)


LEADS = ["I", "II", "III", "aVR", "aVL", "aVF", "V1", "V2", "V3", "V4", "V5", "V6"]


def strip(rate=500.0, seconds=10.0, seed=0):
    """Twelve leads in mV of a dipole's sinus beats, with some noise."""
    times = np.arange(round(rate * seconds)) / rate
    # The middle and the width in s, and the dipole towards the left, the feet and the back.
    waves = [
        (-0.13, 0.020, (0.06, 0.10, -0.02)),
        (0.018, 0.008, (-0.12, -0.03, -0.20)),
        (0.042, 0.011, (1.10, 0.70, 0.25)),
        (0.066, 0.010, (-0.10, -0.10, 0.75)),
        (0.30, 0.045, (0.28, 0.18, -0.15)),
    ]
    starts = 0.45 + np.cumsum([0, *0.83 + 0.03 * np.sin(np.arange(int(seconds * 1.3)))])
    dipole = sum(
        np.outer(np.exp(-0.5 * ((times - start - at) / width) ** 2), way)
        for start in starts
        for at, width, way in waves
    )
    views = [
        (0.7, -0.2, 0.05),
        (0.3, 1.0, -0.1),
        (-0.5, 0.15, -0.9),
        (0.05, 0.15, -1.4),
        (0.8, 0.1, -1.2),
        (1.2, 0.15, -0.6),
        (1.1, 0.15, -0.1),
        (0.85, 0.1, 0.2),
    ]
    eight = dipole @ np.transpose(views) + np.random.default_rng(seed).normal(
        0, 0.004, (len(times), 8)
    )
    one, two = eight[:, :2].T
    return np.column_stack(
        [one, two, two - one, -(one + two) / 2, one - two / 2, two - one / 2, eight[:, 2:]]
    )


def save_table(file, headings, columns, titles=(), end=""):
    """A column holds numbers or their texts."""
    texts = [
        [one if isinstance(one, str) else f"{one:.4f}" for one in column] for column in columns
    ]
    lines = [
        *titles,
        ",".join(headings) + end,
        *(",".join(row) + end for row in zip(*texts, strict=False)),
    ]
    Path(file).write_text("\n".join(lines) + "\n")


def save_wfdb(name, values, rate):
    """With 200 steps in a mV."""
    np.rint(200 * values).astype("<i2").tofile(f"{name}.dat")
    lines = [
        f"{name} 12 {rate:g} {len(values)}",
        *(f"{name}.dat 16 200/mV 16 0 0 0 0 {lead}" for lead in LEADS),
    ]
    Path(f"{name}.hea").write_text("\n".join(lines) + "\n")


def save_dicom(file, values, rate, changes=None, further=()):
    """Twelve leads behind a low-pass of 40 Hz. `changes` has other attributes for some leads, where
    None leaves one out. `further` lists the attributes of further channels, whose values follow."""
    from pydicom import Dataset, FileMetaDataset, uid

    def code(value, scheme, meaning):
        item = Dataset()
        item.CodeValue, item.CodingSchemeDesignator, item.CodeMeaning = value, scheme, meaning
        return [item]

    def channel(source, **others):
        item = Dataset()
        usual = {
            "ChannelSourceSequence": code(*source),
            "ChannelSensitivity": 5,
            "ChannelSensitivityUnitsSequence": code("uV", "UCUM", "microvolt"),
            "ChannelSensitivityCorrectionFactor": 1,
            "ChannelBaseline": 0,
            "ChannelSampleSkew": 0,
            "WaveformBitsStored": 16,
            "FilterLowFrequency": 0.05,
            "FilterHighFrequency": 40,
        }
        for key, value in (usual | others).items():
            if value is not None:
                setattr(item, key, value)
        return item

    numbers = [1, 2, 61, 62, 63, 64, 3, 4, 5, 6, 7, 8]
    group = Dataset()
    group.ChannelDefinitionSequence = [
        *(
            channel((f"2:{number}", "MDC", f"Lead {lead}"), **(changes or {}).get(lead, {}))
            for lead, number in zip(LEADS, numbers, strict=False)
        ),
        *(channel(**one) for one in further),
    ]
    group.WaveformOriginality, group.SamplingFrequency = "ORIGINAL", rate
    group.NumberOfWaveformSamples, group.NumberOfWaveformChannels = values.shape
    group.WaveformBitsAllocated, group.WaveformSampleInterpretation = 16, "SS"
    group.add_new(0x54001010, "OW", np.rint(200 * values).astype("<i2").tobytes())
    record = Dataset()
    record.SOPClassUID, record.SOPInstanceUID, record.Modality = (
        "1.2.840.10008.5.1.4.1.1.9.1.2",
        uid.generate_uid(),
        "ECG",
    )
    record.WaveformSequence, record.file_meta = [group], FileMetaDataset()
    record.file_meta.TransferSyntaxUID = uid.ExplicitVRLittleEndian
    record.save_as(file, enforce_file_format=True)


def read_beat(file):
    headings = Path(file).read_text().splitlines()[0].split(",")[1:]
    return dict(
        zip(
            (one.split()[0] for one in headings),
            np.loadtxt(file, delimiter=",", skiprows=1)[:, 1:].T,
            strict=False,
        )
    )


def small_patient(slower=0.85):
    """The tutorial's heart in `case`, with the beat of a slower one in `case/beat.csv`."""
    x, y, z = 0.5 * np.indices((88, 64, 60)) - np.reshape([16, 16, 24], (3, 1, 1, 1))
    labels = np.zeros(x.shape, np.uint8)
    for label, middle, a, b, c in [
        (2, 7, 16, 12, 17),
        (1, 7, 12, 8, 13),
        (2, 0, 12, 12, 20),
        (3, 0, 7.5, 7.5, 15.5),
    ]:
        labels[(((x - middle) / a) ** 2 + (y / b) ** 2 + (z / c) ** 2 < 1) & (z < 3)] = label
    nibabel.save(nibabel.Nifti1Image(labels, np.diag([0.5, 0.5, 0.5, 1])), "labels.nii.gz")
    code, said = command(
        "heart",
        "labels.nii.gz",
        "--wall",
        2,
        "--lv",
        3,
        "--rv",
        1,
        "--spacing",
        1.2,
        "--out",
        "case",
    )
    assert code == 0, said
    for key in "velocity_l", "velocity_t":
        image = nibabel.load(f"case/{key}.nii.gz")
        nibabel.save(
            nibabel.Nifti1Image(slower * image.get_fdata(), image.affine), f"case/true_{key}.nii.gz"
        )
    Path("case/true.toml").write_text(
        Path("case/job.toml").read_text().replace('"velocity_', '"true_velocity_')
    )
    adhex("run", "case/true.toml", "--threads", 2, "--out", "true")
    return np.load("true/signals_0.npy")


def save_beat(signals):
    noisy = np.random.default_rng(0).normal(signals, 0.003 * abs(signals).max())
    save_table(
        "case/beat.csv",
        ["time (ms)", *(f"{lead} (mV)" for lead in LEADS)],
        [np.arange(signals.shape[1]), *noisy],
    )


def edit(file, into, **keys):
    """A copy of a job file in which those keys have other values."""
    lines = Path(file).read_text().splitlines()
    assert all(any(line.startswith(f"{key} = ") for line in lines) for key in keys)
    lines = [
        next(
            (f"{key} = {value}" for key, value in keys.items() if line.startswith(f"{key} = ")),
            line,
        )
        for line in lines
    ]
    Path(into).write_text("\n".join(lines) + "\n")


def rings(heights, inner, thickness, error=0.0, seed=0):
    """A left ventricle of round contours, with those radii and walls in each slice. As when they
    are drawn by hand, each contour is off by a smooth error whose root mean square is `error`
    mm."""

    def label_of(x, y, z):
        turn, radius, random = np.arctan2(y, x), np.hypot(x, y), np.random.default_rng(seed)

        def drawn(true):
            waves = [
                random.normal(0, error / 2, len(heights))
                * 2**0.5
                * np.cos(n * turn + random.uniform(0, 7, len(heights)))
                for n in range(4)
            ]
            return np.where(np.asarray(true) > 0, true + sum(waves), 0)

        return np.where(
            radius < drawn(inner), LV, WALL * (radius < drawn(np.add(inner, thickness)))
        )

    return label_of
