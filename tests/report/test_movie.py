"""A beat's snapshots play in the report."""

import numpy as np
from browser import complaints, point_at, show
from selenium.webdriver import Keys
from selenium.webdriver.support.select import Select
from selenium.webdriver.support.wait import WebDriverWait
from sheet import pace, run, sheet


def slide_to(player, frame):
    player.find_element("tag name", "input").send_keys(Keys.HOME + Keys.RIGHT * frame)
    return player.find_element("tag name", "span").text


def test_a_sheet_shows_one_frame_at_a_time_and_plays(browser):
    beat = {"stimulus": [pace((1, 1, 0))], "snapshot_times": [0, 5, 10, 20]}
    show(browser, run(sheet(beat=[beat], time={"duration": 20, "dt": 0.025})) / "report.html")
    player = browser.find_element("css selector", "figure .player")
    frames = browser.find_elements("css selector", "figure .frame")

    def shown():
        return [i for i, frame in enumerate(frames) if frame.get_attribute("display") == "inline"]

    assert len({frame.get_attribute("innerHTML") for frame in frames}) == 4
    assert shown() == [0]
    assert slide_to(player, 2) == "10 ms"
    assert shown() == [2]
    player.find_element("tag name", "button").click()
    WebDriverWait(browser, 60, 0.05).until(lambda _: shown() == [1])
    assert complaints(browser) == []


def test_a_solid_shows_each_frame_on_its_surface(browser):
    beat = {"stimulus": [pace((0, 0, 0))], "snapshot_times": [0, 40]}
    grid = {"shape": [16, 16, 16], "spacing": 0.25}
    out = run(sheet(grid=grid, beat=[beat], time={"duration": 40, "dt": 0.025}))
    show(browser, out / "report.html")
    layers = Select(browser.find_element("tag name", "select"))
    (movie,) = (option.text for option in layers.options if "Voltage" in option.text)
    layers.select_by_visible_text(movie)
    player = browser.find_element("css selector", "#players .player")
    for frame in (1, 0):
        slide_to(player, frame)
        voltage = np.load(out / f"voltage_0_000{frame}.npy")
        seen, _ = point_at(browser, 5 * frame)
        assert voltage.min() - 0.01 <= seen <= voltage.max() + 0.01
    layers.select_by_index(0)
    assert not player.is_displayed()
    assert complaints(browser) == []
