"""A table of 60 electrodes has a column of comments, in which two rows have a lone " as a ditto
mark. All must be used, or the table be refused with exit code 2. The control writes the word
ditto."""

import tempfile
from pathlib import Path

import numpy as np
from cases.hints.kit import pace, run_in, sound
from cases.models.own import CONTROL
from cases.numerics.jobs import finish, run

X, Y, _ = np.indices((64, 32, 1)) * 0.25
sigma = np.where((X > 6) & (X < 9), 0.1, 0.3)
forward = {
    "kind": "forward",
    "grid": {"spacing": 0.25},
    "time": {"dt": 0.05, "steps": 1200},
    "tissue": {"sigma_l": sigma, "sigma_t": sigma},
    "beat": [{"stimulus": [pace(1, 1, pinned=True)]}],
}
times = run(forward).arrays["activation_0"]
places = [(i, j) for i in range(4, 64, 4) for j in range(4, 32, 7)]
mark = "ditto" if CONTROL else '"'
rows = [
    f"{i / 4},{j / 4},0,{times[i, j, 0]:.3f},{mark if row in (12, 43) else 'good contact'}"
    for row, (i, j) in enumerate(places)
]
with tempfile.TemporaryDirectory() as root:
    Path(root, "lat.csv").write_text("\n".join(["x,y,z,lat,comment", *rows, ""]))
    fitted = run_in(
        root,
        forward
        | {
            "kind": "fit",
            "grid": {"shape": sigma.shape, "spacing": 0.25},
            "tissue": {"sigma_l": 0.3, "sigma_t": 0.3},
            "fit": {"parameters": ["scale"], "bounds": {"scale": [0.1, 2]}},
            "beat": [forward["beat"][0] | {"electrodes": f"{root}/lat.csv"}],
        },
    )
if fitted.code == 2 and not CONTROL:
    finish(True, f"it is refused: {fitted.info['error']}")
finish(
    len(sound(fitted).rows) == len(rows),
    f"{len(fitted.rows)} of {len(rows)} electrodes were read; a band of 0.1 S/m comes out as "
    f"{np.median(fitted.arrays['sigma_l'][sigma < 0.2]):.2g}; "
    f"the notes are {[note.split(': ', 1)[-1] for note in fitted.info['notes']]}",
)
