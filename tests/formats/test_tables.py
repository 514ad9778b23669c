"""Maps and electrodes as spreadsheets and scripts save them."""

from pathlib import Path

import numpy as np
import pytest
from harness import adhex
from printed import file_as_printed
from slab import digest, doubt, refusal

ELECTRODES = "x,y,z,lat\n0.5,0.25,0,1.5\n1,0.75,0,-2.25\n0.25,1,0,NaN\n1.25,0.5,0,3\n"
MAP = "1.5,2,2.5\n2,NaN,3.25\n2.5,3,3.5\n3,3.5,4\n4,4.5,5\n5,5.5,-6\n"


def write_sheet(folder: Path, table: str, shape: str = "shape = [6, 3, 1]") -> Path:
    (folder / "lat.csv").write_bytes(table.encode())
    job = folder / "job.toml"
    job.write_text(f"""kind = "gradient"
time = {{ dt = 0.05, steps = 80 }}
tissue = {{ sigma_l = 0.2, sigma_t = 0.1 }}
[grid]
spacing = 0.5
{shape}
[[beat]]
observed = "lat.csv"
stimulus = [{{ center = [0, 0, 0], radius = 1.2, duration = 2, amplitude = 0.5 }}]
""")
    return job


def respellings(table: str) -> list[str]:
    semicolons = table.replace(",", ";")
    marks = [
        "",
        "NA",
        "#N/A",
        "n/a",
        "nan",
        "-",
        "inf",
        "-Inf",
        "-10000",
        "NULL",
        "#REF!",
        "#WERT!",
    ]
    return [
        "\ufeff" + table,
        table.replace("\n", "\r\n"),
        table.replace("\n", "\r"),
        table.rstrip(),
        table.replace("\n", "\n\n"),
        table.replace("\n", ",\n"),
        table.replace(",", ", "),
        table.replace(",", "\t"),
        table.replace(",", "  "),
        table.replace("-", "\u2212"),
        table + ",,\n",
        "Activation times\n\n" + table,
        "sep=;\n" + semicolons,
        "Patient 3;;\n" + semicolons.replace(".", ","),
        "".join(f'"{line}"\n' for line in table.replace(",", '","').split()).replace(".5", ".50"),
        *(table.replace("NaN", mark) for mark in marks),
    ]


@pytest.mark.parametrize("table", [ELECTRODES, MAP], ids=["electrodes", "map"])
def test_respellings_give_the_clean_digest(tmp_path: Path, table: str) -> None:
    clean = digest(write_sheet(tmp_path, table))
    assert digest(write_sheet(tmp_path, table.replace("1.5", "1.6"))) != clean
    for text in respellings(table):
        assert digest(write_sheet(tmp_path, text)) == clean, text
    for text in [
        "Pacing, day 2\n\n" + table,
        "Aufnahme 3;;\n" + table.replace(",", ";").replace(".", ","),
    ]:
        assert digest(file_as_printed(write_sheet(tmp_path, text))) == clean, text


def test_electrode_columns_are_found_by_name(tmp_path: Path) -> None:
    clean = digest(write_sheet(tmp_path, ELECTRODES))
    for text in [
        ELECTRODES.split("\n", 1)[1],
        "# " + ELECTRODES,
        "# " + ELECTRODES.replace(",", " "),
        "LAT (ms),Name,Z,Y,X\n1.5,A,0,0.25,0.5\n-2.25,B,0,0.75,1\n3,D,0,0.5,1.25\n",
        "x [\u00b5m],y_um,z,t_us,weight\n500,250,0,1500,1\n1000,750,0,-2250,1\n1250,500,0,3000,1\n",
        *(ELECTRODES.replace("lat", word) for word in ("times", "LATs", "activation_times")),
        "beat,x,y,z,lat,valid\n1,0.5,0.25,0,1.5,1\n2,1,0.75,0,-2.25,True\n3,1,1,0,7,False\n"
        "4,1.25,0.5,0,3,1\nTotal,2.75,1.5,0,2.25,3\n",
        ELECTRODES.replace("x,y,z", "Points:0,Points:1,Points:2"),
        ELECTRODES.replace(",", " ").replace("lat", "activation time (msec)"),
        "x,y,z,lat\nmm,mm,mm,us\n0.5,0.25,0,1500\n1,0.75,0,-2250\n1.25,0.5,0,3000\n0,0,0,-10000\n",
        "x y z time_s\n0.5 0.25 0 0.0015\n1 0.75 0 -0.00225\n1.25 0.5 0 0.003\n",
        "Patient:,one\nroving x,roving y,roving z,surface x,surface y,surface z,LAT\n"
        + "".join(f"9,9,9,{line}\n" for line in ELECTRODES.split()[1:]),
        "VERSION_6_0 one\n"
        + "".join(
            "P\t0\t1\t0\t{}\t{}\t{}\t0\t0\t1\t2.5\t1.5\t{}\t0\tNone\n".format(*line.split(","))
            for line in ELECTRODES.split()[1:]
        ),
    ]:
        assert digest(write_sheet(tmp_path, text)) == clean, text


def test_a_map_is_read_as_numpy_reads_it(tmp_path: Path) -> None:
    job = write_sheet(tmp_path, MAP, shape="")
    from_text = digest(job)
    np.save(tmp_path / "lat.npy", np.loadtxt(tmp_path / "lat.csv", delimiter=","))
    job.write_text(job.read_text().replace("lat.csv", "lat.npy"))
    assert digest(job) == from_text
    numbered = ",0,1,2\n" + "".join(f"{i},{line}\n" for i, line in enumerate(MAP.split()))
    assert digest(write_sheet(tmp_path, numbered, shape="")) == from_text


@pytest.mark.parametrize(
    ("table", "cause"),
    [
        (ELECTRODES.replace("-2.25", "2.2.5"), 'line 3, column 4: "2.2.5" is not a number'),
        (ELECTRODES.replace(",3\n", ',"1,234"\n'), "one decimal mark"),
        (ELECTRODES.replace(".", ","), "more cells than the header"),
        (ELECTRODES.replace("lat", "voltage"), 'no column "lat"'),
        (ELECTRODES.replace("lat", "lat,time"), "two columns of lat"),
        (ELECTRODES.replace("1.25,0.5,0,3\n", "1.25,0."), "line 5 is cut off"),
        (ELECTRODES.replace("1,0.75", ",0.75"), "electrode 2 has a time but no position"),
        (ELECTRODES.replace("x,y,z,lat", "when,a,b,c"), "which column is which"),
        (ELECTRODES.replace("x,y,z,lat", "0,1,2,3"), "may number the columns"),
        ("x y z peak voltage lat bipolar\n1 1 0 2.5 7 1.5\n", "header has 7 columns"),
        ("x,y,z,peak (a, b),lat,bipolar\n1,1,0,2.5,7,1.5\n", "header has 7 columns"),
        ("x y z voltage lat bipolar\n1 1 0 2.5 7 1.5\n1 0 0 7 1.5\n", "line 3 has 5 cells"),
        ("".join(f"{i},0.{i},1,0,3\n" for i in range(5)), "may number the rows"),
        ("beat,x,y,z,lat\nS1,1,1,0,2\nS2,1,1,0,3\n", "a table of its own"),
        (",0,0.5,1\n0,1,2,3\n0.5,2,3,4\n1,3,4,5\n", "may hold coordinates"),
        (MAP.replace("1.5,", "1.5x,"), 'line 1, column 1: "1.5x"'),
        (MAP.replace("3,3.5,4", "3,3.5"), "line 4 has 2 cells"),
        (MAP + "1,2,3\n", "(7, 3), but the grid needs (6, 3, 1)"),
        (MAP.encode("utf-16-le").decode(), "UTF-16"),
        ("", "no row of numbers"),
    ],
)
def test_a_doubtful_table_is_refused(tmp_path: Path, table: str, cause: str) -> None:
    message = refusal(write_sheet(tmp_path, table))
    assert "lat.csv" in message
    assert cause in message


def test_a_last_number_that_may_be_cut_off_gets_a_note(tmp_path: Path) -> None:
    whole = ELECTRODES + "1,1,0,12.75\n"
    assert "last line" not in adhex("check", write_sheet(tmp_path, whole)).stdout
    assert "last line" in adhex("check", write_sheet(tmp_path, whole[:-2])).stdout


def test_a_last_number_with_too_few_digits_is_doubted(tmp_path: Path) -> None:
    whole = "x,y,z,lat\n" + "".join(f"1,0.{i},0,{10 + i / 7:.3f}\n" for i in range(5))
    assert not doubt(write_sheet(tmp_path, whole.rstrip()), "incomplete-file")
    for lost in (2, 4, 6):
        assert "line 6" in doubt(write_sheet(tmp_path, whole[:-lost]), "incomplete-file")


def test_a_point_beyond_a_periodic_seam_is_doubted(tmp_path: Path) -> None:
    ring = "shape = [6, 3, 1]\nperiodic = [true, false, false]"
    for x, found in (("2.9", False), ("-0.25", True), ("5.75", True)):
        job = write_sheet(tmp_path, ELECTRODES.replace("1.25", x), ring)
        assert ("wrapped to (2.75, " in doubt(job, "moved-electrodes")) == found


def test_empty_rows_cannot_give_the_shape(tmp_path: Path) -> None:
    assert "give grid.shape" in refusal(write_sheet(tmp_path, MAP + ",,\n", shape=""))


def test_fibres_columns_are_found_by_name(tmp_path: Path) -> None:
    job = write_sheet(tmp_path, "1.5\n2\n2.5\n3\n", "shape = [4, 1, 1]")
    job.write_text(job.read_text().replace("sigma_t = 0.1", 'sigma_t = 0.1, fibres = "f.csv"'))
    fibres = np.random.default_rng(0).random((4, 3))

    def read(header: str, order: list[int]) -> str:
        np.savetxt(tmp_path / "f.csv", fibres[:, order], delimiter=",", header=header, comments="")
        return digest(job)

    expected = read("", [0, 1, 2])
    for header in ("fz,fx,fy", "Fibre Z (-),fibre X (-),fibre Y (-)", "# f3,f1,f2", "f_2,f_0,f_1"):
        assert read(header, [2, 0, 1]) == expected, header
    assert read("a,b,c", [0, 1, 2]) == expected
    assert read("a,b,c", [2, 0, 1]) != expected
