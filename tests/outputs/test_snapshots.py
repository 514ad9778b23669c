"""Frames: their values and files, and what they leave unchanged."""

from xml.etree import ElementTree as ET

import adhex
import numpy as np
import pytest
from archives import ArchivedRun, kill_all
from brief_beats import NOISE, STIMULUS, ionic, sheet, written
from harness import adhex_json, wait_until
from vtkmodules.util.numpy_support import vtk_to_numpy
from vtkmodules.vtkIOXML import vtkXMLImageDataReader


@pytest.mark.parametrize("make", [sheet, ionic])
def test_a_frame_is_the_voltage_that_a_receiver_reads(make):
    result = adhex.run(make(snapshot_times=np.arange(0, 5, 0.1), receivers=[[1, 0.75, 0]]))
    times, frames = result.snapshots()
    steps = np.round(times / result.info["job"]["dt"]).astype(int)
    np.testing.assert_allclose(times, np.arange(0, 5, 0.1))
    np.testing.assert_array_equal(frames[:, 4, 3, 0], result.traces()[0, steps])
    assert np.ptp(frames[:, 4, 3, 0]) > 0.9


def test_paraview_gets_a_list_of_the_frames_with_one_name_for_their_values(tmp_path):
    job = sheet(snapshot_interval=17.51)
    times, frames = adhex.run(job).snapshots()
    adhex_json("run", written(job, tmp_path), "--out", tmp_path / "out", "--format", "vti")
    listed = ET.parse(tmp_path / "out/voltage_0.pvd").findall("Collection/DataSet")
    assert [float(one.get("timestep")) for one in listed] == list(times)
    np.testing.assert_allclose(times, [0, 17.5, 35, 52.55])
    for one, frame in zip(listed, frames, strict=True):
        reader = vtkXMLImageDataReader()
        reader.SetFileName(str(tmp_path / "out" / one.get("file")))
        reader.Update()
        values = vtk_to_numpy(reader.GetOutput().GetPointData().GetArray("voltage"))
        np.testing.assert_array_equal(values, frame.ravel("F"))


def test_a_fit_finds_the_same_with_frames_and_they_show_what_it_found():
    strip = {"shape": [160, 16, 1], "blocks": [2, 1, 1]}
    recorded = adhex.run(sheet().replace(grid=strip, model=None)).activation()
    fit = {"parameters": ["scale"], "bounds": {"scale": [0.5, 1.5]}, "iterations": 4}
    changes = {"grid": strip, "model": None, "tissue": {"sigma_l": 0.33}}
    changes["fit"] = fit | {"pinned": True, "error_bars": 4}
    plain = adhex.run(sheet("fit", observed=recorded).replace(**changes))
    filmed = adhex.run(sheet("fit", observed=recorded, snapshot_interval=10).replace(**changes))
    assert filmed.info["computed_share"] < 0.9
    for name, values in plain.arrays.items():
        np.testing.assert_array_equal(filmed[name], values, name)
    tissue = {name: plain[name] for name in ("sigma_l", "sigma_t")}
    again = sheet(snapshot_interval=10).replace(grid=strip, model=None, tissue=tissue)
    np.testing.assert_array_equal(filmed.snapshots()[1], adhex.run(again).snapshots()[1])


def test_a_gradient_goes_on_from_an_archive_to_the_same_bits(tmp_path):
    beat = {"snapshot_interval": 25, "final_cotangent": {"h": 1}, "observed_apd": 30}
    pacing = [STIMULUS | {"start": 150 * i} for i in range(6)]
    job = sheet("gradient", stimulus=pacing, initial={"h": 0.9}, **beat).replace(
        grid={"shape": [240, 200, 1]},
        time={"duration": 800},
        differentiate=["initial_h", "tau_close"],
        resources={"save_every": 800},
    )
    calm = adhex_json("run", written(job, tmp_path), "--out", tmp_path / "calm")
    run = ArchivedRun(tmp_path / "job.json", tmp_path)
    process = run.start("--archive-every", 0, out=tmp_path / "killed")
    wait_until(run.entries)
    kill_all(process)
    assert not any(entry.is_result for entry in run.entries())
    result, said = run.finish(nodes=3)
    assert "taken from the archive" in said
    assert result["digest"] == calm["digest"]


def test_a_function_takes_a_job_with_frames():
    job = sheet("gradient", cotangent=NOISE, snapshot_interval=1)
    function = adhex.value_and_grad(job, ["sigma_l"])
    assert function([0.3])[0] == pytest.approx(adhex.run(job).loss, rel=1e-12)


@pytest.mark.parametrize(
    ("beat", "message"),
    [
        ({"snapshot_times": [1, 71]}, r"snapshot_times\[1\] is 71 ms, after the run's end at 70"),
        ({"snapshot_times": [2, 2]}, r"snapshot_times\[1\].*later than the 2 ms"),
        ({"snapshot_times": [-1]}, r"snapshot_times\[0\]"),
        ({"snapshot_times": np.linspace(0, 70, 1001)}, "snapshot_times.*1000"),
        ({"snapshot_interval": 0.07}, "snapshot_interval = 0.07 ms gives over 1000 frames"),
        ({"snapshot_interval": 0}, "snapshot_interval"),
        ({"snapshot_interval": 1, "snapshot_times": [1]}, "only one of"),
    ],
)
def test_bad_snapshots_are_refused_by_name(beat, message):
    with pytest.raises(adhex.BadInputError, match=message):
        sheet(**beat).check()
