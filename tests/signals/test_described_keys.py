"""Any key of a description, on any kind of input in any format, does what the manual says or is
refused: each input is stored so that only the key's effect gives the clean loss. And no word that
stands beside an input passes unread."""

import itertools
from pathlib import Path

import adhex
import h5py
import nibabel
import numpy as np
import pandas as pd
import pytest
import scipy.io
import xarray as xr
from lead_jobs import POSITIONS, TWELVE, sheet

_random = np.random.default_rng(0)
PLACES = np.c_[_random.uniform(0.5, 4.5, (9, 2)), np.zeros(9)]
TIMES = _random.uniform(2, 9, 9)
MAP = np.linspace(1, 14, 480).reshape(24, 20)
_numbers = itertools.count()

# A description, and how it has the positions and the values stored.
KEYS = {
    "unit": ({"unit": "cm"}, 0.1, 1, 0),
    "frame": ({"frame": "LPS"}, [-1, -1, 1], 1, 0),
    "time_unit": ({"time_unit": "s"}, 1, 1e-3, 0),
    "gain": ({"gain": 0.5}, 1, 2, 0),
    "offset": ({"offset": -1}, 1, 1, 1),
    "rate": ({"rate": 500}, 1, 2, 0),
    "level": ({"level": 50}, 1, 2, 0),
    "order": ({"order": "receivers"}, 1, 1, 0),
}
OF_PLACES, OF_TIMES = {"unit", "frame"}, {"time_unit", "gain", "offset"}


@pytest.fixture(scope="module")
def run():
    with adhex.Cluster(nodes=1) as cluster:
        yield cluster.run


@pytest.fixture(scope="module")
def ecg(run):
    return pd.DataFrame(run(sheet()).signals().T, columns=TWELVE)


@pytest.fixture(autouse=True)
def own_folder(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


def new(suffix):
    return f"file{next(_numbers)}.{suffix}"


def as_text(table, *head):
    Path(name := new("csv")).write_text("\n".join([*head, table.to_csv(index=False, header=False)]))
    return name


def as_dataset(values, beside=(), **attributes):
    with h5py.File(name := new("h5"), "w") as file:
        file.update(beside)
        file.create_dataset("values", data=values).attrs.update(attributes)
    return f"{name}:values"


def plain(values, **attributes):
    np.savez(name := new("npz"), values=values, **attributes)
    scipy.io.savemat(matlab := new("mat"), {"values": values} | attributes)
    yield from (f"{name}:values", f"{matlab}:values", as_dataset(values, **attributes))
    yield xr.DataArray(values, attrs=attributes)


def rows(places, change, unit):
    values = np.c_[PLACES * places, change(TIMES)]
    table = pd.DataFrame(values, columns=[*"xyz", "lat"])
    yield from (table, as_text(table, "x,y,z,lat"), *plain(values), *plain(values, units=unit))


def scattered(places, change, unit):
    coordinates = dict(zip("xyz", (PLACES * places).T, strict=True))
    for said in {}, {"units": unit}:
        yield as_dataset(change(TIMES), coordinates, coordinates="x y z", **said)
        along = {name: ("point", one) for name, one in coordinates.items()}
        yield xr.DataArray(change(TIMES), along, "point", attrs=said)


def placed_map(places, change, unit):
    x, y, _ = np.ones(3) * places
    axes = {"x": x * 0.25 * np.arange(24), "y": y * 0.25 * np.arange(20)}
    yield xr.DataArray(change(MAP), axes, attrs={"units": unit})
    meshes = dict(zip("xy", np.meshgrid(*axes.values(), indexing="ij"), strict=True))
    yield as_dataset(change(MAP), meshes, coordinates="x y")


def bare_map(_, change, unit):
    image = nibabel.Nifti1Image(change(MAP), np.diag([0.25, 0.25, 0.25, 1]))
    nibabel.save(image, name := new("nii"))
    yield from (name, change(MAP), *plain(change(MAP), units=unit))


def electrodes(places, *_):
    table = pd.DataFrame(np.multiply(POSITIONS, places), columns=[*"xyz"])
    yield from (table, as_text(table, "x,y,z"), *plain(table.to_numpy()))


@pytest.mark.parametrize("key", KEYS)
@pytest.mark.parametrize(
    ("forms", "obeyed"),
    [
        (rows, OF_PLACES | OF_TIMES),
        (scattered, OF_PLACES | OF_TIMES),
        (placed_map, OF_PLACES | OF_TIMES),
        (bare_map, OF_TIMES),
        (electrodes, OF_PLACES),
    ],
)
def test_a_key_is_obeyed_or_refused(run, ecg, forms, obeyed, key):
    def job(given):
        if forms is electrodes:
            return sheet(signals={"positions": given}, observed_signals=0.9 * ecg)
        return sheet(observed=given)

    clean = run(job(next(forms(1, lambda values: values, "ms")))).loss
    keys, places, factor, shift = KEYS[key]
    for data in forms(places, lambda values: factor * values + shift, keys.get("time_unit", "ms")):
        if key in obeyed:
            assert run(job({"data": data} | keys)).loss == pytest.approx(clean, rel=1e-6), data
        else:
            with pytest.raises(adhex.BadInputError, match=f"key {key} has no meaning"):
                job({"data": data} | keys).check()


def test_a_files_own_frame_and_unit_count_for_any_points(run):
    clean = pytest.approx(run(sheet(observed=np.c_[PLACES, TIMES])).loss)
    assert run(sheet(observed=as_dataset(np.c_[PLACES / 10, TIMES], units="cm"))).loss == clean
    turned = PLACES * [-1, -1, 1]
    beside = dict(zip("xyz", turned.T, strict=True))
    for name in (
        as_dataset(TIMES, beside, coordinates="x y z", CoordinateSystem="LPS"),
        as_dataset(np.c_[turned, TIMES], units="ms", CoordinateSystem="LPS"),
    ):
        with pytest.raises(adhex.BadInputError, match="are in LPS"):
            sheet(observed=name).check()
        assert run(sheet(observed={"data": name, "frame": "LPS"})).loss == clean


def test_counted_samples_do_not_overrule_a_rate(run, ecg):
    slow = ecg[::2].to_numpy()
    counted = pd.DataFrame(slow).reset_index()
    header = ",".join(["time", *TWELVE])
    Path(as_text(counted, header)).rename("ecg_500Hz.csv")
    coordinates = {"time": np.arange(len(slow)), "lead": TWELVE}
    for data in (
        as_text(counted, "# fs = 500", header),
        "ecg_500Hz.csv",
        xr.DataArray(slow, coordinates, attrs={"fs": 500}),
        {"data": as_text(counted, header), "rate": 500},
    ):
        job = sheet(observed_signals=data)
        with pytest.raises(adhex.BadInputError, match=r"500 ?Hz"):
            job.check()
        assert run(job.replace(time={"trace_interval": 2})).loss < 1e-20, data


def test_skip_is_refused_if_it_may_count_text(run, ecg):
    def job(skip, *under):
        data = as_text(ecg, ",".join(TWELVE), *(",".join(row) for row in under))
        return sheet(observed_signals={"data": data, "skip": skip, "rate": 1000, "unit": "mV"})

    units, settings = ["mV"] * 12, ["1000"] * 12
    for skip, *under in (1, units), (1, ["# ECG"]), (2, units, settings), (2, settings, ["# ECG"]):
        with pytest.raises(adhex.BadInputError, match="may or may not count"):
            job(skip, *under).check()
    assert run(job(0, units)).loss == run(job(1, units, settings)).loss == 0
    points = as_text(pd.DataFrame(np.c_[PLACES, TIMES]), "x,y,z,lat", "mm,mm,mm,ms")
    with pytest.raises(adhex.BadInputError, match="may or may not count"):
        sheet(observed={"data": points, "skip": 1}).check()


@pytest.mark.parametrize("keys", [{"time_unit": "s"}, {"level": 50}, {"gain": 1000}])
@pytest.mark.parametrize("key", ["observed_apd", "observed_repolarisation"])
def test_a_described_image_still_orients_once_it_is_replaced(run, key, keys):
    tissue = np.ones((24, 20, 1), bool)
    tissue[16:, 12:] = False
    affine = np.array([[-0.25, 0, 0, 5.75], [0, 0.25, 0, 0], [0, 0, 0.25, 0], [0, 0, 0, 1]])
    nibabel.save(nibabel.Nifti1Image(np.where(tissue, 0.2, np.nan)[::-1], affine), "late.nii")
    first = sheet(**{key: {"data": "late.nii"} | keys}).replace(grid={"mask": tissue[::-1]})
    beat = {"stimulus": first.keys["beat"][0]["stimulus"]}
    times = run(first.replace(kind="forward", beat=[beat])).activation(0)
    assert np.isnan(times[~tissue]).all() and np.isfinite(times[:8, 12:]).any()


@pytest.mark.parametrize("form", ["gain={}", "0.{} mV", "x{}", "{} Hz", "{} uV"])
def test_a_second_row_of_names_is_heard(ecg, form):
    row = [form.format(figure) for figure in (2, 1, 4, 3, 6, 5, 22, 11, 44, 33, 66, 55)]
    labels = {"leads": TWELVE, "labels": row}
    np.savez("case.npz", values=ecg, **labels)
    for data in as_text(ecg, ",".join(TWELVE), ",".join(row)), "case.npz:values":
        with pytest.raises(adhex.BadInputError, match="does not understand"):
            sheet(observed_signals=data).check()


def test_a_row_that_only_counts_the_channels_is_harmless(run, ecg):
    channels = ",".join(f"CH{number}" for number in range(1, 13))
    assert run(sheet(observed_signals=as_text(ecg, ",".join(TWELVE), channels))).loss == 0


@pytest.mark.parametrize("form", ["{}_x100", "{}*100", "{}/2"])
def test_a_figure_in_all_headings_is_heard(ecg, form):
    with pytest.raises(adhex.BadInputError, match="does not understand"):
        sheet(observed_signals=ecg.rename(columns=form.format)).check()


@pytest.mark.parametrize(
    "title", ["patient=7;gain=200", "date=2024-03-01;rate=500", "subject=3|x=2", "-ECG", "ECG %"]
)
def test_no_mark_hides_the_rest_of_a_title(ecg, title):
    with pytest.raises(adhex.BadInputError, match="does not understand"):
        sheet(observed_signals=as_text(ecg, f"# {title}", ",".join(TWELVE))).check()


def test_plain_titles_may_have_marks(run, ecg):
    for title in "--- ECG ---", "% ECG", "# author: M\u00fcller", "# version 1.2-b_3":
        assert run(sheet(observed_signals=as_text(ecg, title, ",".join(TWELVE)))).loss == 0


def test_headings_of_positions_are_heard(run, ecg):
    def job(header):
        positions = as_text(pd.DataFrame(POSITIONS), header)
        return sheet(signals={"positions": positions}, observed_signals=ecg)

    for header in "x_LPS,y_LPS,z_LPS", "L,P,S", "r_cm,a_cm,s_cm", "x_px,y_px,z_px", "i,j,k":
        with pytest.raises(adhex.BadInputError, match="does not understand"):
            job(header).check()
    for header in "Var1,Var2,Var3", "V1,V2,V3", "pos_x,pos_y,pos_z":
        assert run(job(header)).loss < 1e-20


def test_a_note_among_points_is_heard(run):
    table = pd.DataFrame(np.c_[PLACES, TIMES], [f"P{i}" for i in range(9)]).reset_index()
    for note in "CoordinateSystem = LPS,,,,", "fs,1500,,,":
        with pytest.raises(adhex.BadInputError, match="describe it so"):
            sheet(observed=as_text(table, "name,x,y,z,lat", note)).check()
    with pytest.raises(adhex.BadInputError, match="mirrored"):
        sheet(observed=as_text(table.assign(a=["mirrored"] + [""] * 8), "name,x,y,z,lat,")).check()
    clean = run(sheet(observed=np.c_[PLACES, TIMES])).loss
    assert run(sheet(observed=as_text(table, "name,x,y,z,lat", "P12,,,,"))).loss == clean


@pytest.mark.parametrize("name", ["conversion", "coordinates", "axes", "axis", "signal", "NAME"])
def test_an_attribute_that_is_not_used_is_heard(ecg, name):
    dataset = as_dataset(ecg.to_numpy(), **{name: "inverted"})
    for data in dataset, h5py.File(dataset.split(":")[0])["values"]:
        with pytest.raises(adhex.BadInputError, match="inverted"):
            sheet(observed_signals=data).check()


def test_an_images_description_is_heard():
    image = nibabel.Nifti1Image(MAP, np.diag([0.25, 0.25, 0.25, 1]))
    image.header["descrip"] = b"frames at 2000 Hz"
    nibabel.save(image, "map.nii")
    with pytest.raises(adhex.BadInputError, match="2000 Hz"):
        sheet(observed="map.nii").check()


@pytest.mark.parametrize(
    "stamp",
    ["FSL5.0", "6.0.5:9e026117", "FreeSurfer Jan 18 2017", "spm - realigned", "NIFTI-1 Image",
     "MRtrix version: 3.0.3", "Created by ITK-SNAP 4.0.2", "written with MATLAB R2023b"],
)  # fmt: skip
def test_a_programs_stamp_on_an_image_says_nothing(stamp):
    image = nibabel.Nifti1Image(MAP, np.diag([0.25, 0.25, 0.25, 1]))
    image.header["descrip"] = stamp
    nibabel.save(image, "map.nii")
    sheet(observed="map.nii").check()
    for more in " in frames", " x10", " 500Hz", " s":
        image.header["descrip"] = stamp + more
        nibabel.save(image, name := new("nii"))
        with pytest.raises(adhex.BadInputError, match="does not understand"):
            sheet(observed=name).check()


def test_no_unit_in_a_fields_title_or_name_is_passed_over():
    def check(key, title, name=None):
        stored = np.full((24, 20), {"sigma_l": 0.3, "tau_close": 150}[key])
        np.savetxt(name := name or new("csv"), stored, delimiter=",", header=title)
        sheet(observed=MAP).replace(tissue={key: name}).check()

    for key, titles in {
        "sigma_l": [
            *("mS/cm", "units: mS/cm; along", "sigma [mS/cm] along fibres", "sigma_mS_per_cm"),
            *("in mS cm-1. A scar", "\u00b5S / mm", "sigma (ms/cm)", "units: mmho/cm"),
            *("millisiemens per centimeter", "units: S/m\nunits: mS/cm", "S/m, or rather mS/cm"),
            *("sigma / mS cm-1", "sigma / mS/cm", "sigma\tmS/cm", "mS cm\u207b\u00b9", "%mS/cm"),
            *("// mS/cm", "sigma <mS/cm>", "sigma-mS-per-cm", "mS_cm-patient3", "units: 0.1 S/m"),
        ],
        "tau_close": [
            "tau (s) of each cell",
            "seconds",
            "given in s, by cell",
            "unit: jiffy",
            "tau / s",
        ],
    }.items():
        for title in titles:
            with pytest.raises(adhex.BadInputError, match="may give its unit"):
                check(key, title)
        for title in "the patient's second map, sent to us", "paced for 2 s at 0.6 m/s", "S/m, ms":
            check(key, f"{title}\nlength_unit = cm")
    with pytest.raises(adhex.BadInputError, match=":unit=mS/cm"):
        check("sigma_l", "", "sigma_mS_cm.csv")
    for name in "tau_s.csv", "tau_s1.csv", "tau_unit3.csv":
        check("tau_close", "", name)


def test_a_fields_title_may_give_its_unit(run):
    def job(sigma):
        return sheet(observed=MAP).replace(tissue={"sigma_l": sigma})

    stored = np.full((24, 20), 3.0)
    clean = pytest.approx(run(job(0.3)).loss)
    for sigma in as_text(pd.DataFrame(stored), "# units: mS/cm"), *plain(stored, units="mS/cm"):
        assert run(job(sigma)).loss == clean, sigma
    assert run(job(as_text(pd.DataFrame(stored), '# units: "mS/cm"'))).loss == clean
    titled = as_text(pd.DataFrame(stored), "# conductivity (mS/cm)")
    with pytest.raises(adhex.BadInputError, match=":unit=mS/cm"):
        job(titled).check()
    assert run(job(f"{titled}:unit=mS/cm")).loss == clean
    assert run(job(as_text(pd.DataFrame(stored / 10), "# day 2", "# units: mm"))).loss == clean


@pytest.mark.parametrize("name", ["lat_frames", "lat_500Hz", "lat_s"])
def test_an_arrays_own_name_is_heard(name):
    with h5py.File("case.h5", "w") as file:
        file[name] = MAP
    with h5py.File("case.h5") as file:
        for data in "case.h5", file[name], xr.DataArray(MAP, name=name):
            with pytest.raises(adhex.BadInputError, match="does not understand"):
                sheet(observed=data).check()


def test_a_random_name_says_nothing(run, ecg):
    for name in "tmprdo61hzv", "tmpn7us608z", "tmp9s17ue_s", "ecg_rdo61hzv":
        np.save(f"{name}.npy", ecg)
        np.save(f"{name}.map.npy", MAP)
        sheet(observed_signals=f"{name}.npy", observed=f"{name}.map.npy").check()


def test_a_list_loses_no_names_and_no_masks(run, ecg):
    values = ecg.to_numpy().T
    for rows_of_leads in [ecg[lead] for lead in TWELVE], [*np.ma.masked_less(values, 0)]:
        with pytest.raises(adhex.BadInputError, match="would lose"):
            sheet(observed_signals={"data": rows_of_leads, "rate": 1000})
    for rows_of_leads in [*values], values.tolist():
        assert run(sheet(observed_signals={"data": rows_of_leads, "rate": 1000})).loss == 0


def test_descriptions_add_up(run, ecg):
    first = sheet(observed_signals={"data": 2 * ecg, "gain": 0.5}).keys["beat"][0]
    again = {"data": first["observed_signals"], "rate": 1000}
    assert run(sheet(observed_signals=again)).loss == 0


def test_traces_keep_their_receivers(run):
    square = np.array([[x, y, 0] for x in (-1, 1) for y in (-0.75, 0.75)])

    def job(**beat):
        return sheet(**beat).replace(grid={"origin": [-2, -2, 0]}, tissue={"fibres": [1, 0.3, 0]})

    def off_centre(**beat):
        stimulus = {"center": [-1, -1, 0], "radius": 1.5, "duration": 2, "amplitude": 0.5}
        return job(stimulus=[stimulus], **beat)

    traces = run(off_centre(receivers=square)).traces(0)[:, ::20]
    turned = square * [-1, -1, 1]
    places = {"x": ("n", turned[:, 0]), "y": ("n", turned[:, 1])}
    placed = xr.DataArray(traces, places, ["n", "time"])
    receivers = {"data": turned, "frame": "LPS"}
    with pytest.raises(adhex.BadInputError, match="a frame too"):
        off_centre(receivers=receivers, observed_traces=placed).check()
    described = {"data": placed, "frame": "LPS"}
    assert run(off_centre(receivers=receivers, observed_traces=described)).loss == 0
    numbered = pd.DataFrame(traces, index=[1, 2, 3, 4])
    assert run(off_centre(receivers=square, observed_traces=numbered)).loss == 0
    with pytest.raises(adhex.BadInputError, match='"4" before "2"'):
        off_centre(receivers=square, observed_traces=numbered.loc[[4, 2, 1, 3]]).check()


@pytest.mark.usefixtures("doubting")
def test_a_label_of_zero_orients_no_mask():
    tissue, labels = np.ones((24, 20, 1), bool), np.ones((24, 20, 1))
    tissue[16:, 12:] = labels[:8, 12:] = 0
    affine = np.array([[-0.25, 0, 0, 5.75], [0, 0.25, 0, 0], [0, 0, 0.25, 0], [0, 0, 0, 1]])
    nibabel.save(nibabel.Nifti1Image(labels[::-1], affine), "regions.nii")
    fit = {"parameters": ["scale"], "bounds": {"scale": [0.5, 1.2]}, "regions": "regions.nii"}
    job = sheet("fit", observed=np.c_[PLACES / 2, TIMES]).replace(grid={"mask": tissue}, fit=fit)
    with pytest.raises(adhex.BadInputError, match="flipped or turned"):
        job.check()


@pytest.mark.parametrize("mark", ",.")
def test_a_mark_that_may_separate_thousands_is_refused(ecg, mark):
    rise = np.array([0, 20, 300, 950, 1020, 2570, 990, 400, 30, 0])
    rows_of_text = [f"{value:,}\t{value // 3}\n".replace(",", mark) for value in rise]
    Path("ecg.txt").write_text("V1 (uV)\tV2 (uV)\n" + "".join(rows_of_text))
    with pytest.raises(adhex.BadInputError, match="may separate thousands"):
        sheet(observed_signals="ecg.txt").check()


def lead_table(columns, *titles, end=""):
    lines = pd.DataFrame(columns).to_csv(index=False).splitlines()
    Path(name := new("csv")).write_text("".join(f"{line}{end}\n" for line in [*titles, *lines]))
    names, values, interval, _ = adhex._core.read_leads(Path(name), lambda name: name[0] == "I")
    return [name.split()[0] for name in names], np.reshape(values, (-1, 2)), interval


@pytest.mark.parametrize("row", ["10mm/mV,5mm/mV", "gain=1,gain=0.5", "x1,x2", "normal,inverted"])
@pytest.mark.parametrize("is_above", [False, True])
def test_no_row_of_a_table_of_leads_is_passed_over(row, is_above):
    names = "I,II,III,V1,V2,V3"
    row = ",".join(np.repeat(row.split(","), 3))
    waves = np.sin(np.arange(2000)[:, None] / np.arange(50, 56))

    def read(*header):
        np.savetxt(name := new("csv"), waves, "%.4f", ",", header="\n".join(header), comments="")
        return adhex._core.read_leads(Path(f"{name}:rate=500"), lambda name: name[0] in "IV")

    with pytest.raises(adhex.BadInputError, match=row.split(",")[-1]):
        read(row, names) if is_above else read(names, row)
    assert read(names, ",".join(["mV"] * 6))[1] == read(names)[1]
    assert read(f"# leads: {names}", names)[1] == read(names)[1]


def test_a_table_of_leads_is_read_as_recorders_save_it():
    count = np.arange(2000)
    waves = np.c_[np.sin(count / 50), np.sin(count / 70)].round(4)
    leads = dict(zip(["I (mV)", "II (mV)"], waves.T, strict=True))
    others = {"ABP (mmHg)": 95 + 20 * waves[:, 0], "HR": 60}
    for rate, found in [
        *((rate, lead_table({"time (s)": (count / rate).round(3)} | leads)) for rate in (360, 977)),
        (500, lead_table({"time (ms)": 2 * count} | leads, end=",")),
        (500, lead_table({"Sample": count, "Time (ms)": 2 * count} | leads | others)),
        (500, lead_table(leads, "sampling frequency: 500 Hz", end=",")),
        (500, lead_table({"time": count} | leads, "# fs = 500")),
    ]:
        assert found[0] == ["I", "II"] and found[2] == pytest.approx(1000 / rate)
        np.testing.assert_array_equal(found[1], waves)
    with pytest.raises(adhex.BadInputError, match="must rise evenly"):
        lead_table({"time (ms)": 2 * (count + (count > 300))} | leads)
