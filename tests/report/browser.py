"""Debian's Chromium, which opens files and can resolve no host."""

import json
import re
import shutil
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import numpy as np
from numpy.typing import NDArray
from selenium.webdriver import ActionChains, Chrome, ChromeOptions, ChromeService

FLAGS = (
    "--headless",
    "--no-sandbox",
    "--no-proxy-server",
    "--disable-dev-shm-usage",
    "--host-resolver-rules=MAP * ~NOTFOUND",
    "--window-size=1120,1400",
)


@contextmanager
def chromium() -> Iterator[Chrome]:
    """Selenium is given both programs, since it would download any that it lacks."""
    program, driver = shutil.which("chromium"), shutil.which("chromedriver")
    assert program, "install the packages in packages-dev.txt"
    assert driver, "install the packages in packages-dev.txt"
    options = ChromeOptions()
    options.binary_location = program
    for flag in FLAGS:
        options.add_argument(flag)
    options.set_capability("goog:loggingPrefs", {"browser": "ALL", "performance": "ALL"})
    with Chrome(options, ChromeService(driver)) as browser:
        yield browser


def requests(browser: Chrome) -> list[str]:
    """What pages have asked for since the last call, apart from data that they hold."""
    events = (json.loads(entry["message"])["message"] for entry in browser.get_log("performance"))
    sent = (event for event in events if event["method"] == "Network.requestWillBeSent")
    addresses = (event["params"]["request"]["url"] for event in sent)
    return [address for address in addresses if not address.startswith("data:")]


def complaints(browser: Chrome) -> list[str]:
    """Errors of scripts and of SVG, and what the page's policy has blocked, since the last call."""
    return [entry["message"] for entry in browser.get_log("browser")]


def show(browser: Chrome, page: Path) -> None:
    """Opens a page, and asserts that it asks for nothing else and has no error."""
    browser.get("about:blank")
    requests(browser)
    complaints(browser)
    browser.get(page.resolve().as_uri())
    assert complaints(browser) == []
    assert requests(browser) == [page.resolve().as_uri()]


def point_at(browser: Chrome, right: int = 0, down: int = 0) -> tuple[float, NDArray[np.float64]]:
    """The value and the place that the page gives, so many pixels from the view's middle."""
    canvas = browser.find_element("tag name", "canvas")
    ActionChains(browser, 0).move_to_element_with_offset(canvas, right, down).perform()
    text = browser.find_element("tag name", "output").text
    found = re.match(r"(\S+) \S* ?at \((.*)\) mm", text)
    assert found, text
    return float(found[1]), np.array(found[2].split(", "), float)
