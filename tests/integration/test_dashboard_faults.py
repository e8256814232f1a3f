"""The dashboard during faults and with limited tokens, in headless Chromium."""

import time

import pytest
from selenium.webdriver import Keys

from harness.api import ApiClient
from harness.client import BLOCK_SIZE, Client, ModelClient
from harness.cluster import MIB
from harness.load import repeat_in_background
from harness.scenarios import SMALL_CLUSTER
from harness.waiting import wait_until
from known_issues.test_gateway_of_uri import wait_until_down
from test_dashboard import VOLUME_NAMES, check_phone_width, page, sign_in

__all__ = ["page"]  # Fixtures.

# Delays the next request for a sample of the traffic while `isHeld` is true, as a slow link would.
LATE_REQUEST_SCRIPT = """
const originalFetch = fetch;
window.fetch = async (url, options) => {
  while (url.startsWith("v1/top") && window.isHeld) {
    window.isWaiting = true;
    await new Promise((resolve) => setTimeout(resolve, 50));
  }
  return originalFetch(url, options);
};
"""


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(**SMALL_CLUSTER | {"storage_nodes": 14})


def sign_in_with_new_token(cluster, page, *options):
    token = cluster.run("token", "create", "viewer", *options).stdout.strip()
    page.driver.get(ApiClient(cluster).url)
    page.enter_text("#token", token + Keys.ENTER)


def check_text(page, selector, text):
    wait_until(lambda: text in page.get_text(selector).lower(), f"{selector} contains {text!r}")


def test_volume_has_its_used_space(cluster, page):
    ModelClient(cluster.create_attached_volume("vm", 8 * MIB)).fill()
    sign_in(cluster, page)
    page.wait_for_texts(VOLUME_NAMES, ["vm"])

    page.wait_for_texts("#volume-table [data-label=Used]", ["8 MiB"])


def test_search_finds_a_drained_node(cluster, page):
    wait_until(lambda: cluster.run("node", "drain", "storage-13", "--wait",
                                   expected_status=None).returncode == 0, "the drain finishes")
    sign_in(cluster, page)
    page.enter_text("#node-search", "storage-13")

    check_text(page, "#node-table", "storage-13retired")
    node_count = len(cluster.get_node_names())
    page.wait_for_text("#node-count", f"{node_count} of {node_count} up")


def test_cluster_without_a_gateway_is_unavailable(cluster):
    cluster.create_attached_volume("vm", MIB)
    cluster.kill_nodes("gateway-0")
    wait_until_down(cluster, "gateway-0")

    for _ in range(5):  # An election could make one sample `unavailable`.
        time.sleep(2)
        health = cluster.get_status()["health"]
        assert health == "unavailable", f"the health is {health}"


def test_tolerance_of_zero_stands_out(cluster, page):
    def get_style():
        element = page.find_element("#tolerance dd:nth-of-type(2)")
        return [element.value_of_css_property(name) for name in ("color", "background-color")]

    sign_in(cluster, page)
    page.wait_for_texts("#tolerance dd:nth-of-type(2)", ["3"])
    initial_style = get_style()
    cluster.kill_nodes("storage-0", "storage-1", "storage-2")
    page.wait_for_texts("#tolerance dd:nth-of-type(2)", ["0"])

    assert get_style() != initial_style, f"0 has the style of 3: {initial_style}"
    page.wait_for_text("#exhausted-tolerance", "writes")


def test_node_in_maintenance_is_shown_as_down(cluster, page):
    sign_in(cluster, page)
    cluster.run("node", "safe-to-stop", "storage-0", "--reserve", "1h", "--wait")
    cluster.kill_nodes("storage-0")
    wait_until_down(cluster, "storage-0")
    page.enter_text("#node-search", "storage-0")
    page.wait_for_text("#node-table", "maintenance")

    check_text(page, "#node-table", "down")


def test_deletion_of_the_last_volume_of_a_page_shows_the_previous_page(cluster, page):
    cluster.run("volume", "create", *(f"vm-{index:02}" for index in range(11)), "--size", MIB)
    sign_in(cluster, page)
    page.click_element("#next-page:enabled")
    page.wait_for_texts(VOLUME_NAMES, ["vm-10"])

    cluster.run("volume", "delete", "vm-10", "--yes")

    check_text(page, VOLUME_NAMES, "vm-09")


def test_lost_quorum_is_named_to_the_holder_of_an_issued_token(cluster, page):
    sign_in_with_new_token(cluster, page)
    page.wait_for_text("#health", "ok")
    cluster.kill_nodes("metadata-1", "metadata-2")
    page.find_element("#status.stale, #health.unavailable")
    time.sleep(12)  # The responses of the next two intervals have no quorum for the token either.

    page.wait_for_texts("#health, #connection", ["unavailable"])
    assert "no quorum" in page.get_text("#problems")


def test_revoked_token_is_reported_as_such(cluster, page):
    sign_in_with_new_token(cluster, page)
    page.wait_for_text("#health", "ok")

    cluster.run("token", "revoke", "viewer")

    message = wait_until(lambda: page.get_text("#login-error"), "the page signs out")
    assert "revoked" in message, message


def test_prefix_of_a_token_is_shown(cluster, page):
    sign_in_with_new_token(cluster, page, "--prefix", "tenant-")
    page.find_element("#cluster")

    check_text(page, "#token-scope", "tenant-")
    page.wait_for_text("#volume-note", "No volumes")
    assert "admin token" not in page.driver.find_element("tag name", "body").text
    assert "Volumes" not in page.get_texts("#stored dt")


def test_snapshot_button_responds_to_a_tap(cluster, page):
    cluster.run("volume", "create", "vm", "--size", MIB)
    cluster.run("snapshot", "create", "vm@monday")
    sign_in(cluster, page)
    page.set_width(390)
    page.find_element("#volume-table button")

    state = page.driver.execute_script("""
        document.querySelector("#volume-table button").click();
        return document.querySelector("#volume-table button").getAttribute("aria-expanded");""")

    assert state == "true", "the button does not show that its tap has arrived"
    page.wait_for_text("#volume-table .snapshot", "monday")


def test_busiest_volumes_fit_a_phone(cluster, page):
    client = Client(cluster.create_attached_volume("vm", MIB))
    sign_in(cluster, page)
    with repeat_in_background(lambda: client.write(0, b"w" * BLOCK_SIZE)):
        page.wait_for_text("#busiest", "vm")
        check_phone_width(page)


def test_latency_peak_includes_a_stall(cluster, page):
    client = Client(cluster.create_attached_volume("vm", MIB))
    sign_in(cluster, page)
    names = cluster.get_node_names("storage")[:6]
    page.driver.execute_script(LATE_REQUEST_SCRIPT)
    cluster.pause_nodes(*names)
    cookie = client.begin_write(0, b"w" * BLOCK_SIZE)
    page.wait_for_text("#traffic-problems", "Stalled writes")

    page.driver.execute_script("window.isHeld = true")
    wait_until(lambda: page.driver.execute_script("return window.isWaiting"), "a request waits")
    cluster.resume_nodes(*names)
    client.wait_for_reply(cookie)
    page.driver.execute_script("window.isHeld = false")
    page.wait_for_texts("#traffic-problems", [])

    peak = page.get_text("#latency tr:has(.writes) [data-label=Peak]")
    assert peak.endswith(" s"), f"the peak is {peak!r} after a stall of seconds"


def test_latency_includes_requests_between_two_samples(cluster, page):
    client = Client(cluster.create_attached_volume("vm", MIB))
    sign_in(cluster, page)
    page.driver.execute_script(LATE_REQUEST_SCRIPT + "window.isHeld = true")
    wait_until(lambda: page.driver.execute_script("return window.isWaiting"), "a request waits")

    client.write(0, b"w" * BLOCK_SIZE)
    page.driver.execute_script("window.isHeld = false")

    page.wait_for_text("#latency tr:has(.writes) [data-label=Peak]", "s")
