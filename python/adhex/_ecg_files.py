"""An ECG as a recorder exports it: as WFDB, as DICOM, or as a table that a job could read."""

import re
from argparse import Namespace
from collections.abc import Iterable
from pathlib import Path
from typing import Any

import numpy as np

from . import _core
from ._ecg_leads import Strip, lead_called, standard_leads
from ._errors import BadInputError
from ._result import Array
from ._tool import decoding

LONGEST_SECONDS = 600
_MOST_SKEW_SECONDS = 0.002
_LEAST_LOW_PASS_HZ = 10
_MV_PER_UNIT = {"v": 1e3, "mv": 1.0, "uv": 1e-3, "\u00b5v": 1e-3, "\u03bcv": 1e-3, "nv": 1e-6}
# DICOM codes a lead by its number in SCP-ECG, whatever language its text is in.
_CODED_LEADS = {1: "I", 2: "II", 61: "III", 62: "aVR", 63: "aVL", 64: "aVF", 65: "-aVR"} | {
    number + 2: f"V{number}" for number in range(1, 7)
}


def read_strip(options: Namespace) -> Strip:
    """Its standard leads, within the options' window."""
    file: Path = options.record
    header = file.with_suffix(".hea") if file.suffix == ".dat" else Path(f"{file}.hea")
    header = file if file.suffix == ".hea" else header
    if re.search(r"\.(csv|tsv|txt)(:\w+=[^:/]+)*$", file.name, re.IGNORECASE):
        return standard_leads(_read_table(file, options))
    if options.rate or options.unit or options.gain:
        raise BadInputError("--rate, --unit and --gain are for a table; other records state them")
    is_wfdb = header.is_file() or file.suffix in {".hea", ".dat"}
    return standard_leads(_read_wfdb(header, options) if is_wfdb else _read_dicom(file, options))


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
        if lead_called(name) and np.isnan(factor) and not np.isnan(own).all():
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
    count = max((len(own) for one, own in channels if lead_called(one.name or "")), default=0)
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
        # Recorders differ in which of these two they mean by the low-pass.
        cutoffs = {
            max(float(one.get(f"Filter{end}Frequency") or 0) for end in ("Low", "High"))
            for one in channels
        }
        delays = [
            sum(float(one.get(key) or 0) for key in ("ChannelTimeSkew", "ChannelOffset"))
            + float(one.get("ChannelSampleSkew") or 0) / rate
            for one in channels
        ]
        sources = [one.ChannelDefinitionSequence for one in groups]
        others = {_coded_lead(one.ChannelSourceSequence[0]) for own in sources for one in own}
    if np.ptp(delays) > _MOST_SKEW_SECONDS:
        raise BadInputError(f"{file} has channels that start {np.ptp(delays):g} s apart")
    elsewhere = sorted(_leads_among(others) - _leads_among(names))
    notes = [f'"{name}" is in another group, and is left out' for name in elsewhere]
    part = _samples_in(options.window, len(values), rate)
    low_pass = (
        max(cutoffs) if len(cutoffs) == 1 and _LEAST_LOW_PASS_HZ < max(cutoffs) < rate / 2 else None
    )
    values = _in_mv(names, values[part], units)
    return Strip(names, values, rate, part.start / rate, low_pass, notes)


def _leads_among(names: Iterable[str]) -> set[str]:
    return {lead.name for name in names if (lead := lead_called(name))}


def _coded_lead(source: Any) -> str:
    code = re.fullmatch(r"(?:5\.6\.3-9-|2:)(\d+)", source.get("CodeValue", ""))
    return _CODED_LEADS.get(int(code[1]) if code else 0, str(source.CodeMeaning))
