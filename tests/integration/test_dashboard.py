"""The dashboard, in headless Chromium."""

from collections.abc import Iterator
from pathlib import Path

import pytest
from selenium import webdriver
from selenium.webdriver.chrome.service import Service
from selenium.webdriver.common.by import By

from harness.api import ApiClient
from harness.client import Client
from harness.cluster import MIB, Cluster
from harness.waiting import wait_until

MARKUP = '<b id="injected">"x"</b>'


@pytest.fixture
def browser(tmp_path: Path) -> Iterator[webdriver.Chrome]:
    options = webdriver.ChromeOptions()
    options.accept_insecure_certs = True
    # Chromium's sandbox does not start as root. The browser resolves no name.
    for argument in ("--headless", "--no-sandbox", "--disable-dev-shm-usage", "--no-proxy-server",
                     "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.*",
                     f"--user-data-dir={tmp_path}", "--window-size=1280,1000"):
        options.add_argument(argument)
    with webdriver.Chrome(service=Service("/usr/bin/chromedriver"), options=options) as driver:
        yield driver


def get_text(browser: webdriver.Chrome, selector: str) -> str:
    return browser.execute_script(
        "return document.querySelector(arguments[0])?.innerText ?? ''", selector)


def wait_for_text(browser: webdriver.Chrome, selector: str, text: str) -> None:
    wait_until(lambda: text in get_text(browser, selector), f"{selector} shows {text}")


def submit_token(browser: webdriver.Chrome, token: str) -> None:
    field = browser.find_element(By.ID, "token")
    wait_until(field.is_displayed, "the login form appears")
    field.send_keys(token + "\n")


def test_dashboard(cluster: Cluster, browser: webdriver.Chrome) -> None:
    cluster.kill_nodes("storage-1")
    cluster.set_config_value("storage-1", "rack", MARKUP)
    cluster.start_nodes("storage-1")
    client = Client(cluster.create_attached_volume("database", 16 * MIB))
    cluster.run("volume", "create", *(f"web-{index}" for index in range(60)), "--size", "10G")
    cluster.run("snapshot", "create", "database@nightly")
    api = ApiClient(cluster, "read-only")

    browser.get(api.url)
    submit_token(browser, "incorrect")
    wait_for_text(browser, "#error", "invalid")
    submit_token(browser, api.token)
    wait_for_text(browser, "#health", "ok")
    wait_for_text(browser, "#racks", MARKUP)
    assert len(browser.find_elements(By.CSS_SELECTOR, "#racks .node")) == len(cluster.get_nodes())

    def shows_writes() -> bool:
        client.write(0, b"x" * MIB)
        return "iB/s" in get_text(browser, "#throughput div.write")

    wait_until(shows_writes, "the throughput of writes appears")
    wait_for_text(browser, "#stages", "Journal append")

    wait_for_text(browser, "#volume-note", "The first 50")
    browser.find_element(By.ID, "search").send_keys("data")
    wait_for_text(browser, "#volume-note", '1 matching "data"')
    browser.find_element(By.CSS_SELECTOR, "#volumes summary").click()
    wait_for_text(browser, "#volumes", "nightly")
    browser.find_element(By.ID, "search").send_keys(MARKUP)
    wait_for_text(browser, "#volume-note", MARKUP)
    assert not browser.find_elements(By.ID, "injected")

    cluster.kill_nodes("storage-2")
    wait_for_text(browser, "#problems", "storage-2")
    wait_until(lambda: browser.find_elements(By.CSS_SELECTOR, "#racks .down"), "a node is down")
    urls = browser.execute_script(
        "return performance.getEntriesByType('resource').map((entry) => entry.name)")
    assert all(url.startswith(api.url + "/") for url in urls)
    cluster.kill_nodes("metadata-0")
    wait_until(lambda: browser.find_elements(By.CSS_SELECTOR, "main.stale"), "the page is stale")
