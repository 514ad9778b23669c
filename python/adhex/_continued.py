"""What a function takes from the fit that its job continues.

Its evaluations change the job's beats, and run them one at a time. So all that the fit found is
written into the job once, and the evaluations name no fit.
"""

import json
from collections.abc import Mapping, Sequence
from typing import Any

import numpy as np

from ._arrays import Described
from ._errors import BadInputError
from ._job import Job, as_list, prepare
from ._velocities import CONDUCTIVITY_OF

Continuation = Mapping[str, Any]  # As the engine's `Submission.continuation()` gives it.
FIBRE = ("fibre_x", "fibre_y", "fibre_z")
_KEYS = ("center", "start", "speed", "radius", "duration", "amplitude", "pulse")


def continues(job: Job) -> bool:
    return (job.keys.get("fit") or {}).get("continue_from") is not None


class FittedBeats:
    """The sources, clocks and gains that a job takes from the fit that it continues."""

    def __init__(self, job: Job, continuation: Continuation) -> None:
        """`continuation` is the job's own. A fit's has looked at the recording for sites."""
        self._is_fit = job.keys.get("kind") == "fit"
        continued = {tuple(place) for place in continuation["continued_sources"]}
        if self._is_fit:
            misfit = job.replace(accept="all", differentiate=None, fit={"regions": None})
            misfit.use = "misfit"
            continuation = json.loads(prepare(misfit)[0].continuation())
        self._sources: list[list[dict[str, Any]]] = continuation["sources"]
        self._recordings: list[dict[str, float | str]] = continuation["recordings"]
        self._known = {tuple(place) for place in continuation["continued_sources"]}
        for beat, number in sorted(self._known - continued):
            if self._is_found(beat, number):
                raise BadInputError(
                    f"the recording of beat[{beat}] does not begin where fit.continue_from found "
                    "its site, and a function finds no sites. Run this fit, and continue from it"
                )

    def _is_found(self, beat: int, number: int) -> bool:
        return any(one["stimulus"] == number and one["found"] for one in self._sources[beat])

    def require_known(self) -> None:
        for beat, sources in enumerate(self._sources):
            for source in sources:
                if (beat, source["stimulus"]) not in self._known:
                    raise BadInputError(
                        f"the fit would move beat[{beat}].stimulus[{source['stimulus']}], and a "
                        'function moves no site. Give the job fit={"pinned": True} and no '
                        "stimulus with pinned=False, or the fit's result as fit.continue_from"
                    )

    def offsets_taken(self, job: Job) -> set[str]:
        """Their keys."""
        return {
            f"beat[{number}].offset"
            for number, beat in enumerate(as_list(job.keys["beat"]))
            if "offset" not in beat and self._recordings[number]["offset"] != 0
        }

    def asked_for_in(self, job: Job) -> Job:
        """The job with `sites` wherever some were found. An initial state ends that default."""
        beats = zip(as_list(job.keys["beat"]), self._sources, strict=True)
        return job.replace(
            beat=[
                {"sites": "find"} | beat if any(one["found"] for one in sources) else beat
                for beat, sources in beats
            ]
        )

    def put_into(self, job: Job) -> Job:
        """The job with those in place of its own."""
        beats = [dict(beat) for beat in as_list(job.keys["beat"])]
        for number, (beat, sources) in enumerate(zip(beats, self._sources, strict=True)):
            stimuli = dict(enumerate(as_list(beat.get("stimulus", []))))
            for source in sources:
                if (number, source["stimulus"]) in self._known:
                    keys = {key: source[key] for key in _KEYS if source.get(key) is not None}
                    stimuli[source["stimulus"]] = keys | {"first_center": source["first_center"]}
            beat["stimulus"] = list(stimuli.values())
            beat.pop("sites", None)
            for key, default in ("offset", 0), ("gain", 1), ("signal_gain", 1):
                if not self._is_fit and self._recordings[number][key] != default:
                    beat.setdefault(key, self._recordings[number][key])
            for key, absent in ("signal_offset", 0), ("signal_filter", "none"):
                if self._recordings[number][key] != absent:
                    beat.setdefault(key, self._recordings[number][key])
        return job.replace(beat=beats)


def with_fitted_fields(job: Job, forward: Job, parameters: Sequence[str]) -> Job:
    """`job`, with the fields that `forward` takes from its fit, but for the function's own."""
    own = {CONDUCTIVITY_OF.get(name, name) for name in parameters}
    prepared = prepare(forward)[0]
    taken = json.loads(prepared.continuation())["continued_fields"]
    for name in taken:
        parts = FIBRE if name == "fibres" else (name,)
        if parts[0] in own:
            continue
        fields = [prepared.parameter(part) for part in parts]
        values = np.stack(fields, axis=-1) if name == "fibres" else np.asarray(fields[0])
        keys = [name, *(key for key, meant in CONDUCTIVITY_OF.items() if meant == name)]
        for table in "model", "tissue":
            if job.keys.get(table, {}).keys() & keys:
                job = job.replace(**{table: dict.fromkeys(keys)})
        job = job.replace(tissue={name: Described(values, in_grid_order=True)})
    job.from_fit = frozenset(taken)
    return job
