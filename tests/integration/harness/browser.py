"""A page in headless Chromium. Elements are named by CSS selectors."""

import contextlib
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

from selenium import webdriver
from selenium.webdriver.chrome.service import Service
from selenium.webdriver.common.by import By
from selenium.webdriver.common.keys import Keys
from selenium.webdriver.remote.webelement import WebElement

from harness.waiting import wait_until


@dataclass
class Page:
    driver: webdriver.Chrome

    def get_texts(self, selector: str) -> list[str]:
        """Returns the texts of the visible elements, all from one instant."""
        return self.driver.execute_script(
            "return [...document.querySelectorAll(arguments[0])]"
            ".filter((node) => node.checkVisibility()).map((node) => node.textContent.trim())",
            selector)

    def get_text(self, selector: str) -> str:
        return " ".join(self.get_texts(selector))

    def wait_for_text(self, selector: str, text: str) -> None:
        wait_until(lambda: text in self.get_text(selector), f"{selector} contains {text}")

    def wait_for_texts(self, selector: str, texts: list[str]) -> None:
        wait_until(lambda: self.get_texts(selector) == texts, f"{selector} equals {texts}")

    def find_element(self, selector: str) -> WebElement:
        wait_until(lambda: self.get_texts(selector), f"{selector} is visible")
        return self.driver.find_element(By.CSS_SELECTOR, selector)

    def click_element(self, selector: str) -> None:
        """Finds and clicks in one step, because a refresh may move or replace the element."""
        script = "const node = document.querySelector(arguments[0]); node?.click(); return !!node"
        wait_until(lambda: self.driver.execute_script(script, selector), f"{selector} exists")

    def enter_text(self, selector: str, text: str) -> None:
        self.find_element(selector).send_keys(Keys.CONTROL, "a", Keys.NULL, Keys.DELETE, text)

    def set_width(self, width: int) -> None:
        self.driver.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", {
            "width": width, "height": 900, "deviceScaleFactor": 1, "mobile": False})


@contextlib.contextmanager
def open_page(profile_directory: Path) -> Iterator[Page]:
    options = webdriver.ChromeOptions()
    options.accept_insecure_certs = True
    # Chromium's sandbox does not start as root. The browser resolves no name.
    for argument in ("--headless", "--no-sandbox", "--disable-dev-shm-usage", "--no-proxy-server",
                     "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.*", "--hide-scrollbars",
                     f"--user-data-dir={profile_directory}", "--window-size=1280,1000"):
        options.add_argument(argument)
    with webdriver.Chrome(service=Service("/usr/bin/chromedriver"), options=options) as driver:
        yield Page(driver)
