"""Made-up ECGs, a ventricle of tetrahedra and a paced sheet."""

import itertools
import json
import os
import subprocess
import sys
from contextlib import contextmanager
from pathlib import Path
from tempfile import TemporaryDirectory

import numpy as np

CONTROL = sys.argv[1:] == ["control"]
LEADS = ["I", "II", "III", "aVR", "aVL", "aVF", "V1", "V2", "V3", "V4", "V5", "V6"]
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


@contextmanager
def scratch():
    with TemporaryDirectory(prefix="reported-") as folder:
        os.chdir(folder)
        try:
            yield Path(folder)
        finally:
            os.chdir("/")


def verdict(name, fails, words):
    print(f"{name} {'FAILS' if fails else 'holds'}: {' '.join(words.split())}")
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


def twelve(eight):
    one, two = eight[:, :2].T
    return np.column_stack(
        [one, two, two - one, -(one + two) / 2, one - two / 2, two - one / 2, eight[:, 2:]]
    )


def beat(times, size=1.0, width=1.0, t_size=1.0, t_at=0.3, t_width=0.045):
    """Eight leads in mV, at seconds from the onset. With sizes of 1, R has 1.3 mV and T 0.45."""
    waves = [
        (-0.13, 0.02, 1, (0.06, 0.1, -0.02)),
        (0.018 * width, 0.008 * width, size, (-0.12, -0.03, -0.2)),
        (0.042 * width, 0.011 * width, size, (1.1, 0.7, 0.25)),
        (0.066 * width, 0.01 * width, size, (-0.1, -0.1, 0.75)),
        (t_at, t_width, t_size, (0.28, 0.18, -0.15)),
    ]
    return (
        sum(
            np.outer(gain * np.exp(-0.5 * ((times - at) / wide) ** 2), way)
            for at, wide, gain, way in waves
        )
        @ VIEWS.T
    )


def strip(cycle=0.83, **shape):
    """10 s of twelve leads at 500 Hz, and the beats' onsets."""
    times = np.arange(5000) / 500
    onsets = 0.45 + np.cumsum([0, *cycle + 0.01 * np.sin(np.arange(int(10 / cycle)))])
    eight = sum(beat(times - onset, **shape) for onset in onsets)
    return twelve(eight + np.random.default_rng(0).normal(0, 0.004, eight.shape)), onsets


def save_wfdb(values, steps=1000, gain="1000/mV", leads=LEADS):
    """record.hea, with each signal's first value and checksum. There are `steps` in a mV."""
    stored = np.rint(steps * values).astype("<i2")
    stored.tofile("record.dat")
    sums = stored.sum(axis=0).astype(np.int16)
    lines = [
        f"record.dat 16 {gain} 16 0 {first} {total} 0 {lead}"
        for lead, first, total in zip(leads, stored[0], sums, strict=False)
    ]
    Path("record.hea").write_text(
        "\n".join([f"record {len(leads)} 500 {len(stored)}", *lines]) + "\n"
    )
    return "record.hea"


def code(value, scheme, meaning):
    from pydicom import Dataset

    item = Dataset()
    item.CodeValue, item.CodingSchemeDesignator, item.CodeMeaning = value, scheme, meaning
    return item


def save_dicom(values, changes=None, big_endian=False):
    """record.dcm, with twelve coded leads at 500 Hz. `changes` has further attributes of some
    leads."""
    from pydicom import Dataset, FileMetaDataset, dcmwrite, uid

    group, record = Dataset(), Dataset()
    group.ChannelDefinitionSequence = []
    for lead, number in zip(LEADS, [1, 2, 61, 62, 63, 64, 3, 4, 5, 6, 7, 8], strict=False):
        channel = Dataset()
        usual = {
            "ChannelSourceSequence": [code(f"2:{number}", "MDC", f"Lead {lead}")],
            "ChannelSensitivity": 5,
            "ChannelSensitivityUnitsSequence": [code("uV", "UCUM", "microvolt")],
            "ChannelSensitivityCorrectionFactor": 1,
            "ChannelBaseline": 0,
            "ChannelSampleSkew": 0,
            "WaveformBitsStored": 16,
        }
        for key, value in (usual | (changes or {}).get(lead, {})).items():
            setattr(channel, key, value)
        group.ChannelDefinitionSequence.append(channel)
    group.WaveformOriginality, group.SamplingFrequency = "ORIGINAL", 500
    group.NumberOfWaveformSamples, group.NumberOfWaveformChannels = values.shape
    group.WaveformBitsAllocated, group.WaveformSampleInterpretation = 16, "SS"
    group.add_new(
        0x54001010, "OW", np.rint(200 * values).astype(">i2" if big_endian else "<i2").tobytes()
    )
    record.SOPClassUID, record.SOPInstanceUID, record.Modality = (
        "1.2.840.10008.5.1.4.1.1.9.1.2",
        uid.generate_uid(),
        "ECG",
    )
    record.WaveformSequence, record.file_meta = [group], FileMetaDataset()
    record.file_meta.TransferSyntaxUID = (
        uid.ExplicitVRBigEndian if big_endian else uid.ExplicitVRLittleEndian
    )
    dcmwrite("record.dcm", record, enforce_file_format=True)
    return "record.dcm"


def read_beat(file="beat.csv"):
    headings = Path(file).read_text().splitlines()[0].split(",")[1:]
    return dict(
        zip(
            (one.split()[0] for one in headings),
            np.loadtxt(file, delimiter=",", skiprows=1)[:, 1:].T,
            strict=False,
        )
    )


def error_of(written, **shape):
    """Of its first 150 ms against the true beat's, with an onset that may be 15 ms off."""
    rows = np.transpose([lead[:150] for lead in written.values()])
    columns = [LEADS.index(name) for name in written]
    truths = [
        twelve(beat((lag + np.arange(len(rows))) / 1000, **shape))[:, columns]
        for lag in range(-15, 16)
    ]
    return min(np.linalg.norm(rows - truth) / np.linalg.norm(truth) for truth in truths)


def ventricle():
    """The nodes, tetrahedra and outer triangles of a left one. These have the labels 1 at the base,
    2 inside and 3 outside."""
    up, turn, depth = np.meshgrid(
        np.linspace(-np.pi / 2, 0.2, 24), np.arange(48) * np.pi / 24, [0, 0.5, 1], indexing="ij"
    )
    nodes = np.stack(
        [
            (20 + 8 * depth) * np.cos(up) * np.cos(turn),
            (20 + 8 * depth) * np.cos(up) * np.sin(turn),
            (50 + 7 * depth) * np.sin(up),
        ],
        -1,
    )
    numbers = np.arange(up.size).reshape(up.shape)
    numbers[0] = numbers[0, 0]
    tetrahedra = []
    for first, order in itertools.product(
        np.ndindex(23, 48, 2), itertools.permutations(np.eye(3, dtype=int))
    ):
        corners = [numbers[i, j % 48, k] for i, j, k in np.cumsum([first, *order], axis=0)]
        tetrahedra += [corners] * (len(set(corners)) == 4)
    used, tetrahedra = np.unique(tetrahedra, return_inverse=True)
    tetrahedra = tetrahedra.reshape(-1, 4)
    faces, counts = np.unique(
        np.sort(tetrahedra[:, list(itertools.combinations(range(4), 3))].reshape(-1, 3)),
        axis=0,
        return_counts=True,
    )
    layers = used[faces[counts == 1]] % 3
    labels = np.where((layers == 0).all(axis=1), 2, np.where((layers == 2).all(axis=1), 3, 1))
    return nodes.reshape(-1, 3)[used], tetrahedra, faces[counts == 1], labels


def save_vtk(nodes, cells, labels):
    lines = [
        "# vtk DataFile Version 3.0",
        "ventricle",
        "ASCII",
        "DATASET UNSTRUCTURED_GRID",
        f"POINTS {len(nodes)} double",
        *(" ".join(map(str, node)) for node in nodes),
        f"CELLS {len(cells)} {sum(len(cell) + 1 for cell in cells)}",
        *(" ".join(map(str, [len(cell), *cell])) for cell in cells),
        f"CELL_TYPES {len(cells)}",
        *({3: "5", 4: "10"}[len(cell)] for cell in cells),
        f"CELL_DATA {len(cells)}",
        "SCALARS labels int 1",
        "LOOKUP_TABLE default",
        *map(str, labels),
    ]
    Path("heart.vtk").write_text("\n".join(lines) + "\n")
    return "heart.vtk"


SIDE, SPACING = 64, 0.3
SHEET = {
    "grid": {"shape": [SIDE, SIDE, 1], "spacing": SPACING},
    "time": {"duration": 70},
    "tissue": {"sigma_l": 0.3, "sigma_t": 0.3},
    "beat": [{"stimulus": [{"center": [2, 2, 0], "radius": 1.5, "duration": 2, "amplitude": 0.5}]}],
}


def run(keys, out):
    Path("job.json").write_text(json.dumps(keys))
    done = subprocess.run(
        [os.environ["ADHEX"], "run", "job.json", "--threads", "2", "--out", out],
        capture_output=True,
        text=True,
    )
    if done.returncode:
        raise RuntimeError(done.stderr[-2000:])
    return json.loads(Path(out, "result.json").read_text())


def true_times(seed, unevenness=0.08):
    """Of a sheet whose conductivity is smooth, and close to the fits' first guess."""
    from scipy import ndimage

    field = ndimage.gaussian_filter(
        np.random.default_rng(seed).normal(size=(SIDE, SIDE, 1)), (8, 8, 0), mode="wrap"
    )
    np.save("sigma.npy", np.minimum(0.29 * np.exp(unevenness * field / field.std()), 0.39))
    run(
        SHEET | {"kind": "forward", "tissue": {"sigma_l": "sigma.npy", "sigma_t": "sigma.npy"}},
        f"true{seed}",
    )
    return np.load(f"true{seed}/activation_0.npy").reshape(SIDE, SIDE)


def fit_to(cells, times, out, **keys):
    """The fitted beat's entry in result.json, and its arrays on the recording's clock."""
    np.savetxt(
        "points.csv",
        np.column_stack([SPACING * cells, np.zeros(len(cells)), times]),
        delimiter=",",
        header="x,y,z,lat",
        comments="",
    )
    fit = {"parameters": ["scale"], "bounds": {"scale": [0.2, 1.3]}, "iterations": 30} | keys
    entry = run(
        SHEET
        | {"kind": "fit", "beat": [SHEET["beat"][0] | {"observed": "points.csv"}], "fit": fit},
        out,
    )["beats"][0]
    maps = {
        file.stem: np.load(file).reshape(SIDE, SIDE)
        for file in Path(out).glob("*_0*.npy")
        if file.stem.startswith(("predicted", "activation"))
    }
    return entry, maps | {"activation_0": maps["activation_0"] + entry["offset"]}
