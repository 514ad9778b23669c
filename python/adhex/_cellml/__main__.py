"""python -m adhex._cellml ANSWER FILE NAME [PARAMETER...]

Writes JSON to ANSWER: the "header" and the "notes", or else a "refusal".
"""

import json
import sys
from pathlib import Path

from .._errors import BadInputError
from .conversion import convert


def main(answer: str, file: str, name: str, *parameters: str) -> None:
    sys.setrecursionlimit(20_000)  # Each variable's formula is followed down to the states.
    try:
        header, notes = convert(Path(file), name, list(parameters))
        text = json.dumps({"header": header, "notes": notes})
    except BadInputError as error:
        text = json.dumps({"refusal": str(error)})
    Path(answer).write_text(text)


main(*sys.argv[1:])
