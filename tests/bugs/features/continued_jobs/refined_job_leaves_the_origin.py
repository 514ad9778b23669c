"""An S1-S2 protocol is repeated at half the spacing. No job names an origin, so all lie at 0.

`replace` gives S2 the finer grid and the finer S1. The control states the origin in S2.
"""

import sys

import adhex
from cases.bindings.kit import CONTROL, folder, sphere

PACED = {"stimulus": [sphere(3, 3)]}
FINE = {"shape": [80, 72, 1], "spacing": 0.125}
with folder(), adhex.Cluster(threads=1) as cluster:
    s1 = adhex.Job(
        {
            "kind": "forward",
            "grid": {"shape": [40, 36, 1], "spacing": 0.25},
            "time": {"dt": 0.01, "steps": 600},
            "tissue": {"sigma_l": 0.25, "sigma_t": 0.12},
            "beat": [PACED | {"final_state": True}],
        }
    )
    cluster.run(s1).save("coarse")
    cluster.run(s1.replace(grid=FINE)).save("fine")
    s2 = s1.replace(grid={"origin": [0, 0, 0]} if CONTROL else {})
    s2 = s2.replace(beat=[{"initial_from": "coarse"}])
    finer = {"grid": FINE, "beat": [{"initial_from": "fine"}]}
    wanted = cluster.run(s1.replace(**finer)).digest
    try:
        got = cluster.run(s2.replace(**finer)).digest
    except adhex.BadInputError as error:
        got = f"refused: {error}"
    origin = s2.replace(grid=FINE, beat=[PACED]).check()["origin"]
holds = got == wanted and origin == [0, 0, 0]
print(
    f"mirrors-2 {'holds' if holds else 'FAILS'}: a finer beat from rest has the origin {origin}, "
    f"and the finer S2 is {'the same' if got == wanted else got}"
)
sys.exit(not holds)
