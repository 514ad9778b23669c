"""An ECG as a recorder exports it: as WFDB, as DICOM, or as a table that a job could read."""

import re
from argparse import Namespace
from collections.abc import Iterable
from pathlib import Path
from typing import Any

import numpy as np
from scipy import interpolate

from . import _core
from ._ecg_leads import Strip, lead_called, standard_leads
from ._errors import BadInputError
from ._result import Array
from ._tool import decoding

LONGEST_SECONDS = 600
_ONLY_FOR_TABLES = "--rate, --unit and --gain are for a table; this record states them"
_WFDB_STAND_IN_GAIN = 200  # wfdb divides by this where a header has no gain.
_OFF_THE_PATIENT = {"DISCONNECTED", "INVALID", "TEST DATA", "UNCALIBRATED"}  # Of DICOM's statuses.
_FRAMES_AT_ONCE = 1 << 20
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
    is_wfdb = header.is_file() or file.suffix in {".hea", ".dat"}
    if options.rate or (not is_wfdb and (options.unit or options.gain)):
        raise BadInputError(_ONLY_FOR_TABLES)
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
    names, values, interval, notes = _core.read_leads(Path(f"{file}{described}"), lead_called)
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
        _require_checksums(path, head, frames)
    names = [one.name or "" for one in record.metadata.signals]
    # A frame may hold several samples of a lead, and more or fewer of other channels.
    channels = zip(names, record.signals.values, strict=True)
    count = max((len(own) for name, own in channels if lead_called(name)), default=1)
    values = np.transpose([_resampled(own, count) for own in record.signals.values])
    units = [one.units or "" for one in record.metadata.signals]
    bare = [
        number
        for number, one in enumerate(record.metadata.signals)
        if one.adc_gain is None and lead_called(names[number])
    ]
    if bare and not options.gain:
        raise BadInputError(
            f"{header} says that its lead {names[bare[0]]} is not calibrated; give the --gain "
            "from its numbers to mV"
        )
    if not bare and (options.gain or options.unit):
        raise BadInputError(_ONLY_FOR_TABLES)
    for number in bare:
        values[:, number] *= _WFDB_STAND_IN_GAIN * options.gain
        units[number] = options.unit or units[number]
    rate = head.fs * count / (part.stop - part.start)
    return Strip(names, _in_mv(names, values, units), rate, part.start / head.fs)


def _require_checksums(header: Path, head: Any, frames: int) -> None:
    """A header whose sums are all 0 states none, and nor does one of several segments."""
    import wfdb

    if not isinstance(head, wfdb.io.headers.SingleSegmentHeader):
        return
    if not any(one.checksum for one in head.signals):
        return
    sums = np.zeros(len(head.signals), np.int64)
    for start in range(0, frames, _FRAMES_AT_ONCE):
        keys = {"kind": "digital", "signal_alignment": "raw", "layout": "expanded"}
        part = wfdb.read_record(
            header, start=start, stop=min(start + _FRAMES_AT_ONCE, frames), **keys
        )
        sums += [own.sum(dtype=np.int64) for own in part.signals.values]
    for one, found in zip(head.signals, sums, strict=True):
        name, stated = one.name, one.checksum
        if lead_called(name or "") and stated is not None and (stated - found) % 2**16:
            raise BadInputError(
                f"the samples of {name} don't have the checksum that {header} states, so one of "
                "the files was changed; export the record again, or set all its checksums to 0"
            )


def _resampled(values: Array, count: int) -> Array:
    """To that many samples in the same time, with its gaps."""
    if len(values) == count:
        return values
    times, wanted = np.arange(len(values)), np.arange(count) * len(values) / count
    if (is_known := np.isfinite(values)).sum() < 2:
        return np.full(count, np.nan)
    between = interpolate.CubicSpline(times[is_known], values[is_known])(wanted)
    return np.where(np.interp(wanted, times, ~is_known) > 0, np.nan, between)


def _read_dicom(file: Path, options: Namespace) -> Strip:
    import pydicom

    with decoding(file, "DICOM; the other forms are WFDB's .hea, and .csv, .tsv or .txt"):
        record = pydicom.dcmread(file)
        if not (groups := list(record.get("WaveformSequence", []))):
            raise BadInputError(f"{file} holds no waveform; a picture of an ECG can't be read")
        # Beside the rhythm there may be the recorder's own median beat.
        group = max(
            groups, key=lambda one: one.NumberOfWaveformSamples * one.NumberOfWaveformChannels
        )
        channels, rate = list(group.ChannelDefinitionSequence), float(group.SamplingFrequency)
        values = _values_of(record, groups.index(group))
        others = {_names_of(one)[0] for own in groups for one in own.ChannelDefinitionSequence}
        elsewhere = _leads_among(others) - _leads_among(_names_of(one)[0] for one in channels)
        notes = [f'"{name}" is in another group, and is left out' for name in sorted(elsewhere)]
        faults = [_fault_of(one) for one in channels]
        notes += [f"{fault}, and is left out" for fault in faults if fault]
        values = values[:, [not fault for fault in faults]]
        channels = [one for one, fault in zip(channels, faults, strict=True) if not fault]
        names = [_names_of(one)[0] for one in channels]
        units = [
            one.ChannelSensitivityUnitsSequence[0].CodeValue
            if "ChannelSensitivity" in one
            else "counts"
            for one in channels
        ]
        leads = {lead.name: one for one in channels if (lead := lead_called(_names_of(one)[0]))}
        # Recorders differ in which of these two they mean by the low-pass.
        cutoffs = {
            name: max(float(one.get(f"Filter{end}Frequency") or 0) for end in ("Low", "High"))
            for name, one in leads.items()
        }
        delays = [
            sum(float(one.get(key) or 0) for key in ("ChannelTimeSkew", "ChannelOffset"))
            + float(one.get("ChannelSampleSkew") or 0) / rate
            for one in leads.values()
        ]
    if not channels:
        raise BadInputError(f"it has no sound lead: {'; '.join(notes[:16])}")
    if delays and np.ptp(delays) > _MOST_SKEW_SECONDS:
        raise BadInputError(f"{file} has channels that start {np.ptp(delays):g} s apart")
    part = _samples_in(options.window, len(values), rate)
    low_passes = {name: hz for name, hz in cutoffs.items() if hz > _LEAST_LOW_PASS_HZ}
    values = _in_mv(names, values[part], units)
    return Strip(names, values, rate, part.start / rate, low_passes, notes)


def _values_of(record: Any, number: int) -> Array:
    """Of that group, in its channels' units. pydicom heeds no byte order, and no unused bits."""
    from pydicom.waveforms.numpy_handler import multiplex_array

    group = record.WaveformSequence[number]
    stored = multiplex_array(record, number, as_raw=True)
    padding = np.frombuffer(group.get("WaveformPaddingValue") or b"", stored.dtype)
    is_padding = np.isin(stored, padding[:1])
    if not record.file_meta.TransferSyntaxUID.is_little_endian:
        stored = stored.byteswap()

    def of_each(key: str, unstated: float) -> Array:
        stated = (one.get(key) for one in group.ChannelDefinitionSequence)
        return np.array([unstated if one in (None, "") else one for one in stated], float)

    bits = group.WaveformBitsAllocated
    unused = (bits - of_each("WaveformBitsStored", bits)).astype(stored.dtype)
    gains = of_each("ChannelSensitivity", 1) * of_each("ChannelSensitivityCorrectionFactor", 1)
    values = (stored << unused >> unused) * gains + of_each("ChannelBaseline", 0)
    return np.where(is_padding, np.nan, values)


def _leads_among(names: Iterable[str]) -> set[str]:
    return {lead.name for name in names if (lead := lead_called(name))}


def _names_of(channel: Any) -> list[str]:
    """The leads that its code, that code's meaning and its label name; or else just a name."""
    source = channel.ChannelSourceSequence[0]
    code = re.fullmatch(r"(?:5\.6\.3-9-|2:)(\d+)", source.get("CodeValue", ""))
    texts = str(source.CodeMeaning), str(channel.get("ChannelLabel") or "")
    names = _CODED_LEADS.get(int(code[1]) if code else 0, ""), *texts
    return [name for name in names if lead_called(name)] or [texts[0]]


def _fault_of(channel: Any) -> str | None:
    """Why it may not hold the lead that it is named for."""
    name, *others = _names_of(channel)
    stated = channel.get("ChannelStatus") or []
    if statuses := _OFF_THE_PATIENT & ({stated} if isinstance(stated, str) else {*stated}):
        return f'"{name}" has the status {min(statuses)}'
    if channel.get("ChannelSourceModifiersSequence"):
        return f'"{name}" has a modified source'
    for other in others:
        if len({lead[:2] for one in (name, other) if (lead := lead_called(one))}) > 1:
            return f'"{name}" is also called "{other}"'
    return None
