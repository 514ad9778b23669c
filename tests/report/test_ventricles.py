"""Three commands, from a surface file and a table of electrodes to a field on that surface."""

import json
import os
import subprocess
import sys
from pathlib import Path

import adhex as adhex_package
import numpy as np
import pytest
from adhex._mesh_files import read_mesh
from browser import show
from harness import PATIENCE, adhex
from selenium.webdriver import Chrome
from surfaces import write_surface

APEX = (12, 12, 2.5)
SCAR = np.array([4, 12, 13])


def mesh(*arguments: object) -> None:
    environment = os.environ | {"PYTHONPATH": str(Path(adhex_package.__file__).parents[1])}
    command = [sys.executable, "-m", "adhex.mesh", *map(str, arguments)]
    subprocess.run(command, check=True, env=environment, timeout=PATIENCE)


def write_ventricles() -> None:
    """A rabbit's size: a thick cup, and a thinner one that leans on it."""
    x, y, z = np.indices((56, 42, 40)) * 0.6
    left = np.hypot(np.hypot(x - 12, y - 12), 0.6 * (z - 18))
    right = np.hypot(np.hypot(x - 20, 1.2 * (y - 12)), 0.8 * (z - 18))
    walls = np.maximum(1.6 - abs(left - 8.4), np.minimum(1.3 - abs(right - 9), left - 8.4))
    write_surface(np.minimum(walls, 21 - z), 0.6, "heart.vtp")


def record() -> None:
    """300 noisy times on a clock of their own, from a finer grid with a scar."""
    mesh("to-grid", "heart.vtp", "--site", *APEX, "--spacing", 0.5, "--out", "truth")
    cells = np.moveaxis(np.indices(np.load("truth/mask.npy").shape), 0, -1)
    places = 0.5 * cells + json.loads(Path("truth/mesh.json").read_text())["origin"]
    np.save("truth/sigma.npy", np.where(np.linalg.norm(places - SCAR, axis=-1) < 6, 0.2, 0.6))
    job = Path("truth/job.toml")
    job.write_text(job.read_text().replace("= 0.25\n", '= "sigma.npy"\n'))
    adhex("run", job, "--out", "times", "--threads", 2)
    mesh("to-mesh", "truth", "times", "--out", "times.vtp")
    surface, random = read_mesh(Path("times.vtp")), np.random.default_rng(0)
    rows = random.choice(np.column_stack([surface.nodes, surface.array("activation_0", 1)[0]]), 300)
    rows[:, 3] += random.normal(-80, 0.2, len(rows))
    np.savetxt("my map.csv", rows, "%.2f", ";", header="X (mm);Y (mm);Z (mm);LAT", comments="")


@pytest.mark.usefixtures("doubting")
def test_three_commands_find_a_scar_on_small_ventricles(browser: Chrome) -> None:
    write_ventricles()
    record()

    mesh("to-grid", "heart.vtp", "--electrodes", "my map.csv", "--out", "case")
    adhex("run", "case/job.toml", "--out", "fit", "--threads", 2)
    mesh("to-mesh", "case", "fit", "--out", "fitted.vtp")

    fitted = read_mesh(Path("fitted.vtp"))
    np.testing.assert_array_equal(fitted.nodes, read_mesh(Path("heart.vtp")).nodes)
    sigma, distance = fitted.array("sigma_l", 1)[0], np.linalg.norm(fitted.nodes - SCAR, axis=1)
    assert np.median(sigma[distance < 4]) == pytest.approx(0.2, rel=0.35)
    assert np.median(sigma[distance > 8]) == pytest.approx(0.6, rel=0.2)
    show(browser, Path("fit/report.html"))
    assert browser.find_element("tag name", "canvas").is_displayed()
