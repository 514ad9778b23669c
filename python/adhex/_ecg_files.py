"""An ECG as a recorder exports it: as WFDB, as DICOM, or as a table that a job could read."""

import re
from argparse import Namespace
from dataclasses import dataclass, field, replace
from pathlib import Path
from typing import Any

import numpy as np

from . import _core
from ._errors import BadInputError
from ._result import Array
from ._tool import decoding

LONGEST_SECONDS = 600
_RATES_HZ = (100, 50_000)
_MV_PER_UNIT = {"v": 1e3, "mv": 1.0, "uv": 1e-3, "\u00b5v": 1e-3, "\u03bcv": 1e-3, "nv": 1e-6}
_LEADS = [
    *("I", "II", "III", "aVR", "aVL", "aVF"),
    *(f"V{number}" for number in range(1, 10)),
    *("V3R", "V4R", "V5R", "V6R", "VX", "VY", "VZ"),
]
_LEAD = re.compile(r"(?:(?:ecg|lead)[ _])?(-?)(\w+?)(?:_[mu]v)?(?:\s*[(\[].*[)\]])?")
# DICOM codes a lead by its number in SCP-ECG, whatever language its text is in.
_CODED_LEADS = {1: "I", 2: "II", 61: "III", 62: "aVR", 63: "aVL", 64: "aVF"} | {
    number + 2: f"V{number}" for number in range(1, 7)
}
_NOISY_MV, _NOISY_RATIO = 0.05, 8  # A lead's usual step from sample to sample must exceed both.
_MOST_LIMB_MISFIT = 0.5


@dataclass(frozen=True)
class Strip:
    names: list[str]
    values: Array
    """In mV, with a row for each sample, and NaN where there is none."""
    rate: float
    start: float = 0
    """Seconds from the record's beginning."""
    low_pass: float | None = None
    """In Hz, if the record states it."""
    notes: list[str] = field(default_factory=list)


def read_strip(options: Namespace) -> Strip:
    """Its standard leads, within the options' window."""
    file: Path = options.record
    header = file.with_suffix(".hea") if file.suffix == ".dat" else Path(f"{file}.hea")
    header = file if file.suffix == ".hea" else header
    if re.search(r"\.(csv|tsv|txt)(:\w+=[^:/]+)*$", file.name, re.IGNORECASE):
        return _standard_leads(_read_table(file, options))
    if options.rate or options.unit or options.gain:
        raise BadInputError("--rate, --unit and --gain are for a table; other records state them")
    is_wfdb = header.is_file() or file.suffix in {".hea", ".dat"}
    return _standard_leads(_read_wfdb(header, options) if is_wfdb else _read_dicom(file, options))


def _samples_in(window: list[float] | None, count: int, rate: float) -> slice:
    if not 0 < rate < np.inf:
        raise BadInputError(f"it has {rate:g} samples a second")
    start, end = window or (0, count / rate)
    if not 0 <= start < min(end, count / rate):
        raise BadInputError(f"--window must lie within the record's {count / rate:g} s")
    if min(end, count / rate) - start > LONGEST_SECONDS:
        raise BadInputError(f"choose at most {LONGEST_SECONDS} s of the record with --window")
    return slice(round(start * rate), min(round(end * rate), count))


def _in_mv(names: list[str], values: Array, units: list[str]) -> Array:
    factors = [_MV_PER_UNIT.get(unit.lower(), np.nan) for unit in units]
    for name, unit, factor, own in zip(names, units, factors, values.T, strict=True):
        if _lead_called(name) and np.isnan(factor) and not np.isnan(own).all():
            raise BadInputError(f'its lead {name} has the unit "{unit}", which is no voltage')
    return np.asarray(values * factors)


def _read_table(file: Path, options: Namespace) -> Strip:
    keys = {"rate": options.rate, "in": options.unit, "gain": options.gain}
    described = "".join(f":{key}={value}" for key, value in keys.items() if value)
    names, values, interval, notes = _core.read_leads(Path(f"{file}{described}"))
    if interval is None:
        raise BadInputError(f"{file} has no column of times; give its --rate in Hz")
    rows, rate = np.reshape(values, (-1, len(names))), 1000 / interval
    part = _samples_in(options.window, len(rows), rate)
    return Strip(names, rows[part], rate, part.start / rate, notes=notes)


def _read_wfdb(header: Path, options: Namespace) -> Strip:
    import wfdb

    with decoding(header, "WFDB"):
        path = header.absolute()  # wfdb would fetch a name such as "s3://...".
        head = wfdb.read_header(path)
        frames = head.n_frames or wfdb.read_record(path, layout="expanded").signals.n_frames
        part = _samples_in(options.window, frames, head.fs)
        record = wfdb.read_record(path, layout="expanded", start=part.start, stop=part.stop)
    # A frame may hold several samples of a lead, and fewer of other channels.
    channels = list(zip(record.metadata.signals, record.signals.values, strict=True))
    count = max((len(own) for one, own in channels if _lead_called(one.name or "")), default=0)
    names = [one.name or "" for one, _ in channels]
    values = np.transpose(
        [own if len(own) == count else np.full(count, np.nan) for _, own in channels]
    )
    values = _in_mv(names, values, [one.units or "" for one, _ in channels])
    return Strip(names, values, head.fs * count / (part.stop - part.start), part.start / head.fs)


def _read_dicom(file: Path, options: Namespace) -> Strip:
    import pydicom
    from pydicom.waveforms.numpy_handler import multiplex_array

    with decoding(file, "DICOM; the other forms are WFDB's .hea, and .csv, .tsv or .txt"):
        record = pydicom.dcmread(file)
        if not (groups := list(record.get("WaveformSequence", []))):
            raise BadInputError(f"{file} holds no waveform; a picture of an ECG can't be read")
        # Beside the rhythm there may be the recorder's own median beat.
        group = max(
            groups, key=lambda one: one.NumberOfWaveformSamples * one.NumberOfWaveformChannels
        )
        channels, rate = group.ChannelDefinitionSequence, float(group.SamplingFrequency)
        names = [_coded_lead(channel.ChannelSourceSequence[0]) for channel in channels]
        units = [
            channel.ChannelSensitivityUnitsSequence[0].CodeValue
            if "ChannelSensitivity" in channel
            else "counts"
            for channel in channels
        ]
        values = record.waveform_array(groups.index(group))
        if "WaveformPaddingValue" in group:
            stored = multiplex_array(record, groups.index(group), as_raw=True)
            values[stored == np.frombuffer(group.WaveformPaddingValue, stored.dtype)[0]] = np.nan
        cutoffs = {float(channel.get("FilterHighFrequency") or 0) for channel in channels}
    part = _samples_in(options.window, len(values), rate)
    low_pass = max(cutoffs) if len(cutoffs) == 1 and 0 < max(cutoffs) < rate / 2 else None
    return Strip(names, _in_mv(names, values[part], units), rate, part.start / rate, low_pass)


def _coded_lead(source: Any) -> str:
    code = re.fullmatch(r"(?:5\.6\.3-9-|2:)(\d+)", source.get("CodeValue", ""))
    return _CODED_LEADS.get(int(code[1]) if code else 0, str(source.CodeMeaning))


def _lead_called(name: str) -> tuple[str, int] | None:
    """With its sign, as Cabrera's "-aVR" has one."""
    parts = _LEAD.fullmatch(name.strip().lower()[:100])
    lead = next((one for one in _LEADS if parts and one.lower() == parts[2]), None)
    return (lead, -1 if parts[1] else 1) if parts and lead else None


def _standard_leads(strip: Strip) -> Strip:
    leads, notes = dict[str, Array](), list(strip.notes)
    for name, values in zip(strip.names, strip.values.T, strict=True):
        recorded = values[np.isfinite(values)]
        if not (called := _lead_called(name)):
            notes.append(f'"{name}" is no standard lead, and is left out')
        elif 2 * len(recorded) <= len(values) or np.ptp(recorded) == 0:
            notes.append(f'"{name}" is flat or mostly missing, and is left out')
        elif called[0] in leads:
            raise BadInputError(f"it has the lead {called[0]} twice")
        else:
            leads[called[0]] = called[1] * np.where(np.isfinite(values), values, np.nan)
    if not leads:
        raise BadInputError(f"none of {strip.names[:16]} is a recorded lead such as II or V1")
    if not _RATES_HZ[0] <= strip.rate <= _RATES_HZ[1]:
        raise BadInputError(f"it has {strip.rate:g} samples a second, and an ECG 100 to 50000")
    noises = {name: np.median(abs(np.diff(lead[~np.isnan(lead)]))) for name, lead in leads.items()}
    most_noise = max(_NOISY_MV, _NOISY_RATIO * float(np.median([*noises.values()])))
    for name in [name for name, noise in noises.items() if noise > most_noise]:
        notes.append(f'"{name}" is far noisier than the others, and is left out')
        del leads[name]
    names = [lead for lead in _LEADS if lead in leads]
    if {"I", "II", "III"} <= leads.keys():
        limbs = np.nan_to_num(np.diff([leads["I"], leads["II"], leads["III"]]))
        misfit = np.linalg.norm(limbs[0] + limbs[2] - limbs[1]) / np.linalg.norm(limbs[1])
        if misfit > _MOST_LIMB_MISFIT:
            raise BadInputError(
                "its lead II is not the sum of I and III, so they have the wrong names or gains, "
                "or were not recorded together"
            )
    return replace(strip, names=names, values=np.transpose([leads[n] for n in names]), notes=notes)
