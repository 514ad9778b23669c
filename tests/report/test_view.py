"""The report's view in three dimensions, worked with the pointer and the keys."""

from pathlib import Path

import numpy as np
import pytest
from browser import complaints, point_at, requests, show
from scipy import spatial
from selenium.webdriver import ActionChains, Chrome, Keys
from sheet import Array, pace, run, save, scored, sheet

SPACING = 0.4
MIDDLE = np.array([30.0, -12.0, 5.0])
PLACES = np.moveaxis(np.indices((41, 41, 41)) - 20, 0, -1) * SPACING + MIDDLE


def open_shell(browser: Chrome) -> Path:
    """A hollow ball with radii of 6 and 8 mm."""
    radius = np.linalg.norm(PLACES - MIDDLE, axis=-1)
    grid = {"mask": save(abs(radius - 7) <= 1), "spacing": SPACING, "origin": [*PLACES[0, 0, 0]]}
    beat = {"stimulus": [pace(tuple(MIDDLE + np.array([5, 0, 5])), radius=2)]}
    out = run(sheet(grid=grid, beat=[beat], time={"duration": 80}), "--threads=2")
    show(browser, out / "report.html")
    return out


def test_it_turns_and_opens_and_shows_each_places_own_time(browser: Chrome) -> None:
    times = np.load(open_shell(browser) / "activation_0.npy")
    cells = spatial.KDTree(PLACES[np.isfinite(times)])
    canvas = browser.find_element("tag name", "canvas")

    def seen(right: int = 0, down: int = 0, radius: float = 8) -> Array:
        time, place = point_at(browser, right, down)
        assert np.linalg.norm(place - MIDDLE) == pytest.approx(radius, abs=SPACING)
        around = times[np.isfinite(times)][cells.query(place, 6)[1]]
        assert around.min() <= time <= around.max()
        return np.asarray((place - MIDDLE) / np.linalg.norm(place - MIDDLE))

    front, right, above = seen(), seen(150, 0), seen(0, -150)
    assert np.linalg.det([right, above, front]) > 0.1, "the view is mirrored"
    canvas.send_keys(Keys.LEFT * 6)
    side = seen()
    assert side @ front == pytest.approx(0, abs=0.05)
    assert side @ right > 0.4
    ActionChains(browser, 0).drag_and_drop_by_offset(canvas, 236, 0).perform()
    assert seen() @ front > 0.99
    browser.find_element("css selector", "input").send_keys(Keys.RIGHT * 60)
    assert seen(radius=6) @ front < -0.99

    browser.find_element("xpath", "//option[contains(., 'speed')]").click()
    assert point_at(browser, 20, 20)[0] == pytest.approx(0.31, rel=0.25)
    assert "isochrones" not in browser.find_element("id", "keys").text
    assert complaints(browser) == requests(browser) == []


def test_a_large_ragged_grid_with_a_noisy_map_has_a_small_report(browser: Chrome) -> None:
    random = np.random.default_rng(0)
    mask = np.kron(random.random((110, 110, 12)) < 0.5, np.ones((3, 3, 3), bool))
    mask[:8, :8] = True
    job = scored(random.uniform(0, 50, mask.shape), grid={"mask": save(mask), "spacing": 0.25})
    report = run(job | {"time": {"dt": 0.02, "steps": 2}}, "--threads=2") / "report.html"
    assert report.stat().st_size < 3e6
    show(browser, report)
    assert browser.find_elements("css selector", ".isochrone")
    assert browser.execute_script("return owners.filter(owner => owner >= 0).length") > 50_000
