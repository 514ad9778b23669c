"""Fits a sheet to a recorded optical map: `controlV` of jtmff/cosmas, as activation times."""

import numpy as np
from workshop import Workshop, arguments, existing_file

MARGIN = 16  # As in optical.toml.

if __name__ == "__main__":
    parser = arguments(__doc__)
    parser.add_argument("map", type=existing_file, help="a CSV of 32 x 32 times in ms")
    options = parser.parse_args()
    shop = Workshop("optical", options)
    window = np.genfromtxt(options.map, delimiter=",", encoding="utf-8-sig")
    np.save(shop.folder / "recorded.npy", np.pad(window, MARGIN, constant_values=np.nan))
    shop.fit()
    shop.print_report_path()
