"""What a reader takes from a report's planes, by their axes, is what the result's files hold."""

import base64
import io
from pathlib import Path
from typing import Any

import numpy as np
import pandas as pd
import pytest
from browser import complaints, requests, show
from harness import read_result
from matplotlib.image import imread
from scipy import ndimage, spatial
from selenium.webdriver import Chrome
from sheet import (
    SHAPE,
    SPACING,
    Array,
    activation,
    electrodes,
    fitted,
    pace,
    run,
    save,
    scored,
    sheet,
)

ORIGIN = np.array([-20.0, 7.0, 0.0])
SITE = ORIGIN + np.array([3, 2, 0])
GRID = {"shape": SHAPE, "spacing": SPACING, "origin": ORIGIN.tolist()}
STIMULUS = {"stimulus": [pace(tuple(SITE))]}
MARKUP = "</title></script><img src=x onerror=document.title='run'><b>bold</b>"


class Figure:
    """The first plane of the first figure whose caption starts so."""

    def __init__(self, browser: Chrome, caption: str) -> None:
        self.browser = browser
        path = f"//figure[starts-with(figcaption, '{caption}')]"
        self.element = browser.find_element("xpath", path)

    def each(self, selector: str, expression: str) -> Any:
        found = f"arguments[0].querySelector('.plane').querySelectorAll('{selector}')"
        return self.browser.execute_script(
            f"return [...{found}].map(e => {expression})", self.element
        )

    def in_mm(self, points: Any) -> Array:
        """By the axes' numbers, and where they stand."""
        columns = []
        for i, (axis, name) in enumerate([(".across", "x"), (".up", "y")]):
            ticks = np.array(self.each(axis, f"[+e.getAttribute('{name}'), +e.textContent]"))
            columns.append(np.polyval(np.polyfit(*ticks.T, 1), np.array(points)[:, i]))
        return np.column_stack(columns)

    def marks(self, role: str) -> Array:
        middle = "(b => [b.x + b.width / 2, b.y + b.height / 2])(e.getBBox())"
        return self.in_mm(self.each(f".{role}", middle))

    def pixels(self, selector: str = ":scope > image") -> Array:
        """By cell, with 4 channels."""
        text = self.each(selector, "e.getAttribute('href')")[0].partition(",")[2]
        return np.asarray(imread(io.BytesIO(base64.b64decode(text)))[::-1].swapaxes(0, 1))

    def hatched(self) -> Any:
        return self.pixels("mask image")[..., 3] == 1


def true_times() -> Array:
    """With a slow patch."""
    sigma = np.full(SHAPE, 0.2)
    sigma[20:32, 10:26] = 0.08
    tissue = {"sigma_l": save(sigma), "sigma_t": save(sigma)}
    return activation(sheet(grid=GRID, tissue=tissue, beat=[STIMULUS]))


def fit(recorded: Array, **keys: Any) -> Path:
    keys = {"parameters": ["scale"], "bounds": {"scale": [0.8, 2]}, "iterations": 8} | keys
    job = scored(recorded, STIMULUS, grid=GRID, kind="fit", fit=keys | {"held_out": 0.3})
    return run(job, "--threads=1")


def assert_same_places(drawn: Array, places: Any) -> None:
    assert len(drawn) == len(places) > 0
    assert spatial.KDTree(drawn).query(places)[0].max() < 0.05


def test_isochrones_lie_at_their_times_and_the_speed_is_the_fronts(browser: Chrome) -> None:
    out = run(sheet(grid=GRID, beat=[STIMULUS]))
    show(browser, out / "report.html")
    times, figure = np.load(out / "activation_0.npy")[..., 0], Figure(browser, "Simulated")
    points = "[0.1, 0.5, 0.9].map(s => e.getPointAtLength(s * e.getTotalLength()))"
    lines = figure.each(".isochrone", f"[+e.dataset.ms, {points}.map(p => [p.x, p.y])]")
    assert "isochrones every 2 ms" in figure.element.text
    assert [ms for ms, _ in lines] == list(range(2, int(times.max()) + 1, 2))
    for ms, drawn in lines:
        cells = (figure.in_mm(drawn) - ORIGIN[:2]) / SPACING
        read = ndimage.map_coordinates(times, cells.T, order=1, mode="nearest")
        np.testing.assert_allclose(read, ms, atol=0.1)
    assert_same_places(figure.marks("source"), [SITE[:2]])
    assert "x, mm" in figure.element.text

    row = browser.find_element("xpath", "//tr[contains(td, 'speed, m/s')]/td[2]")
    assert float(row.text) == pytest.approx(16 * SPACING / (times[40, 8] - times[24, 8]), rel=0.05)
    assert browser.find_elements("css selector", "canvas, script") == []


def test_electrodes_have_their_roles_and_bounds_are_hatched(browser: Chrome) -> None:
    rows = electrodes(true_times(), every=3, first=2)
    rows[:, :3] += ORIGIN
    rows[100, 3] += 25
    out = fit(rows)
    show(browser, out / "report.html")
    points, figure = pd.read_csv(out / "residuals_0.csv"), Figure(browser, "Simulated")
    for role in ("fitted", "held out", "set aside"):
        places = points[points.role == role][["x", "y"]]
        assert_same_places(figure.marks(role.replace(" ", "-")), places)

    factor = np.load(out / "sigma_l.npy")[..., 0] / 0.2
    bound = np.isclose(factor, 0.8, rtol=0.01) | np.isclose(factor, 2, rtol=0.01)
    assert 0.05 < read_result(out)["history"][-1]["on_bound"] < 0.5
    assert bound.mean() == pytest.approx(read_result(out)["history"][-1]["on_bound"], rel=0.3)
    for caption in ("sigma_l", "Conduction velocity, m/s"):
        np.testing.assert_array_equal(Figure(browser, caption).hatched(), bound)
        assert "of a bound" in Figure(browser, caption).element.text


def test_a_maps_held_out_patches_are_hatched(browser: Chrome) -> None:
    out = fit(true_times(), iterations=0, held_out_patch=2.0)
    show(browser, out / "report.html")
    held_out = np.load(out / "held_out_0.npy")[..., 0] == 1
    assert 0.1 < held_out.mean() < 0.5
    np.testing.assert_array_equal(Figure(browser, "Recorded").hatched(), held_out)


def test_a_name_stays_text_and_the_policy_stops_any_other_script(browser: Chrome) -> None:
    slab = {"shape": [12, 12, 4], "spacing": SPACING}
    report = run(sheet(name=MARKUP, grid=slab, time={"duration": 6})) / "report.html"
    show(browser, report)
    assert browser.title == browser.find_element("tag name", "h1").text == MARKUP
    assert browser.find_elements("css selector", "img, b") == []

    # As if the name had not been escaped. It also shows that `show` would notice.
    changed = Path("changed.html").resolve()
    changed.write_text(report.read_text() + MARKUP + "<script>document.title='run'</script>")
    browser.get(changed.as_uri())
    assert browser.title == MARKUP
    assert any("Content Security Policy" in message for message in complaints(browser))
    changed.write_text("<img src=absent.png>")
    browser.get(changed.as_uri())
    assert changed.with_name("absent.png").as_uri() in requests(browser)


def test_a_source_is_drawn_where_the_fit_left_it(browser: Chrome) -> None:
    rows = electrodes(activation(sheet(grid=GRID, beat=[STIMULUS])), every=3, first=2)
    rows[:, :3] += ORIGIN
    guess = SITE + np.array([1.5, 1, 0])
    job = scored(rows, {"stimulus": [pace(tuple(guess))]}, grid=GRID)
    out = run(fitted(job), "--threads=1")
    show(browser, out / "report.html")
    center = np.array(read_result(out)["beats"][0]["sources"][0]["center"])
    assert np.linalg.norm(center - guess) > 0.5
    assert_same_places(Figure(browser, "Simulated").marks("source"), [center[:2]])


def test_what_is_only_the_guess_is_grey_and_is_left_out_of_the_table(browser: Chrome) -> None:
    rows = electrodes(true_times()[:24], every=2, first=1)
    rows[:, :3] += ORIGIN
    out = fit(rows, error_bars=True)
    show(browser, out / "report.html")
    trusted = np.load(out / "trust.npy")[..., 0] >= 0.5
    assert 0.1 < trusted.mean() < 0.8
    colours = np.round(255 * Figure(browser, "Conduction velocity, m/s").pixels()[..., :3])
    np.testing.assert_array_equal((colours == 0xC4).all(axis=-1), ~trusted)
    cells = browser.find_elements("xpath", "//tr[td = 'Conduction velocity, m/s']/td")
    velocity = np.load(out / "velocity_l.npy")[..., 0]
    assert float(cells[1].text) == pytest.approx(np.median(velocity[trusted]), abs=0.002)
    assert cells[4].text == f"{trusted.mean():.0%}; the rest is not trusted"
    figure = Figure(browser, "Conduction velocity, m/s")
    assert figure.each(".untrusted", "getComputedStyle(e).display") == ["none"]
    browser.find_element("id", "untrusted").click()
    assert figure.each(".untrusted", "getComputedStyle(e).display") == ["inline"]
    shown = np.round(255 * figure.pixels(".untrusted image")[..., :3])
    np.testing.assert_array_equal(shown[trusted], colours[trusted])
    assert not (shown == 0xC4).all(axis=-1).any()
    width = np.load(out / "velocity_l_high.npy") - np.load(out / "velocity_l_low.npy")
    assert f"{width.max():.3g}" in Figure(browser, "Conduction velocity: the width").element.text
