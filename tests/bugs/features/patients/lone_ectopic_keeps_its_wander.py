"""A strip has one ectopic beat among its sinus beats, and a wander of 0.6 mV at 0.3 Hz, as from
breathing. `--like` chooses that beat.

The wander must be removed, which the sinus beats around it allow, or the beat be refused. The
control has no wander."""

import re

import numpy as np
from cases.patient import kit

ONSET = 4.35


def twelve(one, two, *chest):
    return np.array([one, two, two - one, -(one + two) / 2, one - two / 2, two - one / 2, *chest])


def ectopic(seconds):
    first, second = (
        twelve(-0.6, -0.9, 1.4, 1.6, 1.3, 0.6, -0.4, -0.7),
        twelve(0.3, -0.2, 0.2, 0.6, 0.8, 0.7, 0.5, 0.3),
    )
    waves = (0.07, 0.022, first), (0.115, 0.018, second), (0.33, 0.05, -0.3 * first)
    return sum(
        np.outer(np.exp(-0.5 * ((seconds - at) / width) ** 2), way) for at, width, way in waves
    )


with kit.scratch():
    values = kit.strip(1000)
    times = np.arange(len(values)) / 1000
    values[(times > 4.42) & (times < 5.2)] = 0  # The sinus beat that it replaces.
    wander = np.outer(
        np.sin(2 * np.pi * 0.3 * (times - ONSET)), twelve(1, 0.5, 1, -1, 1, 0.5, 1, -0.5)
    )
    kit.save_wfdb(
        "record", values + ectopic(times - ONSET) + (0 if kit.CONTROL else 0.6) * wander, 1000
    )
    code, said = kit.command(
        "ecg", "record.hea", "--like", ONSET + 0.08, "--electrodes-checked", "--out", "beat.csv"
    )
    if code:
        assert not kit.CONTROL, said
        kit.verdict("patient-8", False, f"refused: {said}")
    beat = np.transpose([*kit.read_beat("beat.csv").values()])
    true = ectopic(
        float(re.search(r"begins? at ([\d.]+)", said)[1]) - ONSET + np.arange(len(beat)) / 1000
    )
    qrs, whole = (
        np.linalg.norm((beat - true)[:ms]) / np.linalg.norm(true[:ms]) for ms in (160, 400)
    )
    kit.verdict(
        "patient-8",
        qrs > 0.1 or whole > 0.25,
        f"exit 0; the complex is {qrs:.0%} off, and the first 400 ms are {whole:.0%} off",
    )
