"""A fit's pacing sites, for a function of it, which moves and finds none."""

import json
from collections.abc import Set
from typing import Any

from ._errors import BadInputError
from ._job import Job, prepare

_KEYS = ("center", "start", "speed", "radius", "duration", "amplitude")


class FittedSites:
    """Each site that the fit moves, and where the fit that it continues has left it."""

    def __init__(self, fit: Job, continued: Set[tuple[int, ...]]) -> None:
        """`continued` are those that the fit itself, which looks at the recording, takes up."""
        job = fit.replace(accept="all", differentiate=None, fit={"regions": None})
        job.use = "misfit"
        found = json.loads(prepare(job)[0].continuation())
        self._sources: list[list[dict[str, Any]]] = found["sources"]
        self._known = {tuple(place) for place in found["continued_sources"]}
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

    def put_into(self, job: Job) -> Job:
        """The job with those stimuli in place of its own."""
        beats = [dict(beat) for beat in _as_list(job.keys["beat"])]
        for number, (beat, sources) in enumerate(zip(beats, self._sources, strict=True)):
            stimuli = dict(enumerate(_as_list(beat.get("stimulus", []))))
            for source in sources:
                if (number, source["stimulus"]) in self._known:
                    keys = {key: source[key] for key in _KEYS if source[key] is not None}
                    stimuli[source["stimulus"]] = keys | {"pinned": False}
            beat["stimulus"] = list(stimuli.values())
            beat.pop("sites", None)
        return job.replace(beat=beats)


def _as_list(tables: Any) -> list[Any]:
    return tables if isinstance(tables, list) else [tables]
