"""A table of three columns of positions has headings that adhex does not know.

They are dropped, though they give a frame or a unit, and the numbers pass as x, y and z in mm.
Right: the file is refused, as a table of four such columns is.
The control has the headings x, y and z, and the description that the others spell out.
"""

import numpy as np
from cases.connectors.kit import CONTROL, ELECTRODES, judge, loss, scratch, table, truth, with_leads

with scratch():
    recorded = table("ecg.csv", ["A,B,C"], truth()[2].T)
    forms = [
        ("x_LPS,y_LPS,z_LPS", [-1, -1, 1], {"frame": "LPS"}),
        ("L,P,S", [-1, -1, 1], {"frame": "LPS"}),
        ("right_cm,anterior_cm,superior_cm", 0.1, {"unit": "cm"}),
    ]
    losses = {}
    for head, factor, description in forms:
        file = table(
            "electrodes.csv", ["x,y,z" if CONTROL else head], np.multiply(ELECTRODES, factor)
        )
        positions = {"data": file} | description if CONTROL else file
        losses[f'"{head}"'] = loss(with_leads(positions=positions, observed_signals=recorded))
    judge(6, losses)
