"""Follows the refusal of an input that is not understood, as a user would: by pasting its line,
and replacing each "?"."""

import ast
import json
import re
import tomllib
from pathlib import Path
from typing import Any

import adhex
import pytest
from harness import adhex_json

_LEAD_IN = "describe it so: "


def _filled_line(message: str) -> str:
    """With the defaults that the message names."""
    line = message.partition(_LEAD_IN)[2]
    for default in re.split(r"The defaults are |\. Replace each", message)[1].split(", "):
        key, value = default.split(" = ")
        line = re.sub(rf'(\b{key}(": | = ))"\?"', rf"\g<1>{value}", line)
    return line


def _paste(keys: dict[str, Any], message: str, changes: dict[str, Any]) -> None:
    line = _filled_line(message)
    *parents, key = re.findall(r"\w+", message.split(" ")[0])
    for name in parents:
        keys = keys[int(name) if name.isdigit() else name]
    table = (ast.literal_eval(f"{{{line}}}") if line[0] == '"' else tomllib.loads(line))[key]
    keys[key] = table | changes | ({"data": keys[key]} if table["data"] is ... else {})


def as_printed(job: adhex.Job, **changes: Any) -> adhex.Job:
    """The job must be refused. `changes` are the values that differ from the defaults."""
    with pytest.raises(adhex.BadInputError, match=_LEAD_IN) as refusal:
        job.check()
    copy = job.replace()
    _paste(copy.keys, str(refusal.value), changes)
    return adhex.Job(copy.keys, job.folder)


def file_as_printed(job: Path) -> Path:
    """The same for a job's file, which is rewritten."""
    message = adhex_json("check", job, code=2)["error"]
    assert _LEAD_IN in message, message
    if job.suffix == ".json":
        _paste(keys := json.loads(job.read_text()), message, {})
        job.write_text(json.dumps(keys))
    else:
        line = _filled_line(message)
        job.write_text(re.sub(rf"(?m)^{line.split()[0]} = .*$", lambda _: line, job.read_text()))
    return job
