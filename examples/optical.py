"""Fits a sheet to a recorded optical map: `controlV` of jtmff/cosmas, as activation times."""

import shutil

from workshop import Workshop, arguments, existing_file

if __name__ == "__main__":
    parser = arguments(__doc__)
    parser.add_argument("map", type=existing_file, help="a CSV of 32 x 32 times in ms")
    options = parser.parse_args()
    shop = Workshop("optical", options)
    shutil.copyfile(options.map, shop.folder / "recorded.csv")
    shop.fit()
    shop.print_report_path()
