"""What the cases of this folder share."""

import numpy as np
import pandas as pd


def electrodes(times):
    """Nine points of a map on cells of 0.25 mm, called CS1 to CS9."""
    i, j = np.array([[9, 12, 22, 15, 10, 20, 17, 13, 19], [14, 6, 8, 15, 9, 11, 7, 12, 10]])
    names = [f"CS{number}" for number in range(1, 10)]
    return pd.DataFrame({"name": names, "x": i / 4, "y": j / 4, "z": 0.0, "lat": times[i, j, 0]})
