"""The dashboard, in headless Chromium. The checks of each test share one cluster."""

import re
import socket
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest
from selenium.webdriver import ActionChains, Keys

from harness.api import ApiClient
from harness.browser import Page, open_page
from harness.client import BLOCK_SIZE, Client
from harness.cluster import MIB, Cluster
from harness.gateway_group import GROUP_NAME, find_holder, run_gateway_group
from harness.load import repeat_in_background
from harness.waiting import wait_until

MARKUP = '<b id="injected">"x"</b>'
BLOCK = b"x" * BLOCK_SIZE
LONG_NAME = "a" * 60
SECTIONS = ("status", "traffic", "volumes", "nodes")
VOLUME_NAMES = "#volume-table [data-label=Name]"
WRITE_LEGEND = "tr:has(.writes) td:nth-child(2)"

# Adds storage nodes to each response of /v1/nodes, up to 7,650 nodes. Those of row-39 are down.
ADD_NODES_SCRIPT = """
const originalFetch = fetch;
window.fetch = async (url, options) => {
  const response = await originalFetch(url, options);
  if (!url.startsWith("v1/nodes") || !response.ok) return response;
  const page = await response.json();
  const template = page.items.find(({role}) => role === "storage");
  for (let index = page.items.length; index < 7650; ++index) {
    page.items.push({...template, name: `disk-${index}`, rack: `row-${index % 40}`,
                     up: index % 40 !== 39});
  }
  return Response.json(page);
};
"""


@pytest.fixture
def page(tmp_path: Path) -> Iterator[Page]:
    with open_page(tmp_path) as opened_page:
        yield opened_page


def sign_in(cluster: Cluster, page: Page) -> None:
    api = ApiClient(cluster, "read-only")
    page.driver.get(api.url)
    page.enter_text("#token", api.token + Keys.ENTER)
    wait_until_current(page)


def wait_until_current(page: Page) -> None:
    page.wait_for_texts("#health.ok, .stale, .freshness, #connection", ["ok"])


def wait_until_stale(page: Page, sections: tuple[str, ...]) -> None:
    """Also waits for each displayed age to increase."""
    selector = ", ".join(f"#{section}.stale .freshness" for section in sections)

    def get_ages() -> list[str]:
        ages = re.findall(r"Stale, (\d+ \w+) old", page.get_text(selector))
        return ages if len(ages) == len(sections) else []

    first_ages = wait_until(get_ages, f"{sections} are stale")
    wait_until(lambda: get_ages() not in ([], first_ages), "the ages increase")
    assert page.find_element("#racks").value_of_css_property("filter") == "grayscale(1)"
    assert page.get_texts("#node-count, #health.ok") == []


def check_busiest_volumes(cluster: Cluster, page: Page) -> None:
    busy, quiet = (Client(cluster.attach(name)) for name in ("web-39000", "web-7"))

    def send_requests() -> None:
        for _ in range(5):
            busy.write(0, BLOCK)
        quiet.discard(0, BLOCK_SIZE)

    with repeat_in_background(send_requests):
        page.wait_for_texts("#busiest [data-label=Name]", ["web-39000", "web-7"])
        for selector in ("#busiest tr:last-child [data-label='Discards/s']",
                         "#operations tr:has(.discards) td:nth-child(2)",
                         f"#throughput {WRITE_LEGEND}", f"#latency {WRITE_LEGEND}", "#stages"):
            wait_until(lambda: re.search("[1-9]", page.get_text(selector)), f"{selector} is not 0")
        assert "without waits for rate limits" in page.get_text("#latency h3")
        x, y = page.driver.execute_script("""
            const button = document.querySelector("#busiest [data-name=web-39000]");
            button.scrollIntoView({block: "center"});
            const {x, y} = button.getBoundingClientRect();
            return [x + 5, y + 5];""")
        event = {"x": x, "y": y, "button": "left", "clickCount": 1}
        page.driver.execute_cdp_cmd("Input.dispatchMouseEvent", event | {"type": "mousePressed"})
    # The click spans the refreshes that report the end of the load.
    page.wait_for_texts(f"#operations {WRITE_LEGEND}", ["0"])
    page.driver.execute_cdp_cmd("Input.dispatchMouseEvent", event | {"type": "mouseReleased"})
    page.wait_for_texts(VOLUME_NAMES, ["web-39000"])


def check_past_spike(page: Page) -> None:
    selector = f"#operations {WRITE_LEGEND}"
    page.wait_for_texts(selector, ["0"])
    assert page.get_text(f"#latency {WRITE_LEGEND}") == "–"
    assert re.fullmatch(r"0 B/s( [\d.,]+ \w+/s)+", page.get_text("#throughput text.value"))
    assert re.fullmatch(r"(\d\d:\d\d:\d\d ?){2,}", page.get_text("#throughput text.time"))
    peak = page.get_text("#operations tr:has(.writes) [data-label=Peak]")
    assert peak != "0"
    chart = page.find_element("#operations svg")

    def read_with_pointer(offset: int) -> str:
        ActionChains(page.driver, 0).move_to_element_with_offset(chart, offset, 0).perform()
        return page.get_text(selector)

    def read_with_keyboard() -> str:
        chart.send_keys(Keys.ARROW_LEFT)
        return page.get_text(selector)

    page.driver.execute_script("scrollTo(0, 0)")
    wait_until(lambda: read_with_keyboard() == peak, "the cursor reaches the peak")
    half_width = int(chart.size["width"]) // 2 - 1
    assert peak in map(read_with_pointer, range(half_width, -half_width, -3))


def check_search_by_name(page: Page) -> None:
    page.wait_for_text("#stored", "40,000")
    page.enter_text("#search", "vm1")
    names = []
    for page_number in range(1, 11):
        page.wait_for_text("#volume-note", f'Page {page_number} for "vm1"')
        names += page.get_texts(VOLUME_NAMES)
        page.click_element("#next-page")
    assert names == ["vm1", *sorted(f"app-vm1-{index}" for index in range(97))]
    page.click_element("#previous-page")
    page.wait_for_texts(VOLUME_NAMES, names[81:91])


def check_rows_refresh(cluster: Cluster, page: Page) -> None:
    page.enter_text("#search", LONG_NAME)
    page.wait_for_texts(VOLUME_NAMES, [LONG_NAME])
    cluster.run("volume", "resize", LONG_NAME, "--size", "3G")
    cluster.run("snapshot", "create", f"{LONG_NAME}@nightly")
    page.wait_for_texts("#volume-table [data-label=Size]", ["3 GiB"])
    page.click_element("#volume-table button")
    page.wait_for_text("#volume-table", "nightly")


def check_many_nodes(page: Page) -> None:
    page.driver.execute_script(ADD_NODES_SCRIPT)
    page.wait_for_text("#node-count", "7,459 of 7,650 up")
    assert len(page.get_texts("#racks .node")) == 7650
    page.wait_for_text(".rack:first-child", "row-39")
    assert page.find_element("#racks").size["height"] < 1000
    page.click_element("#racks [data-name=disk-79]")
    assert page.get_texts("#node-table td")[:2] == ["disk-79", "down"]


def check_phone_width(page: Page) -> None:
    page.set_width(390)
    wait_until(lambda: page.driver.execute_script(
        "return document.documentElement.scrollWidth") == 390, "the page fits its window")
    assert page.driver.execute_script(
        "return [...document.querySelectorAll('.records td')].filter((cell) =>"
        "  cell.clientWidth < 90 || cell.scrollWidth > cell.clientWidth"
        ").map((cell) => cell.textContent)") == []


def check_markup_stays_text(page: Page) -> None:
    page.enter_text("#search", MARKUP)
    page.enter_text("#node-search", MARKUP)
    for selector in ("#volume-note", "#node-table", "#racks"):
        page.wait_for_text(selector, MARKUP)
    assert page.get_texts("#injected") == []
    assert page.driver.execute_script(
        "return performance.getEntriesByType('resource')"
        ".every(({name}) => name.startsWith(location.href))")


def check_sign_out(page: Page) -> None:
    page.click_element("#sign-out")
    page.find_element("#token")
    assert page.driver.execute_script("return sessionStorage.length + localStorage.length") == 0
    assert "storage-1" not in page.driver.page_source
    page.enter_text("#token", "incorrect" + Keys.ENTER)
    page.wait_for_text("#login-error", "invalid")


def test_finds_volumes_and_nodes(start_cluster: Callable[..., Cluster], page: Page) -> None:
    cluster = start_cluster(metadata_nodes=3)
    cluster.kill_nodes("storage-1")
    cluster.set_config_value("storage-1", "rack", MARKUP)
    cluster.start_nodes("storage-1")
    names = ["vm1", LONG_NAME, *(f"app-vm1-{index}" for index in range(97))]
    names += [f"web-{index}" for index in range(40_000 - len(names))]
    cluster.run("volume", "create", *names, "--size", "1G")
    sign_in(cluster, page)

    check_busiest_volumes(cluster, page)
    check_past_spike(page)
    check_search_by_name(page)
    check_rows_refresh(cluster, page)
    check_many_nodes(page)
    check_phone_width(page)
    check_markup_stays_text(page)
    check_sign_out(page)


def check_frozen_server(cluster: Cluster, page: Page) -> None:
    cluster.pause_nodes("metadata-0")
    wait_until_stale(page, SECTIONS)
    assert page.get_text("#health") == "unknown"
    assert "No status from" in page.get_text("#connection")
    cluster.resume_nodes("metadata-0")
    wait_until_current(page)
    line = page.driver.execute_script(
        "return document.querySelector('#operations path.writes').getAttribute('d')")
    assert line.count("M") > 1, "the line bridges the period without samples"


def check_stalled_writes(cluster: Cluster, page: Page) -> None:
    client = Client(cluster.create_attached_volume("stalled", MIB))
    client.write(0, BLOCK)
    names = cluster.get_node_names("storage")[10:]
    cluster.pause_nodes(*names)
    cookie = client.begin_write(0, BLOCK)
    page.wait_for_text(f"#latency {WRITE_LEGEND}", "stalled ")
    page.wait_for_text("#traffic-problems", "Stalled writes: waiting for up to")
    page.wait_for_text("#traffic-problems", "Volumes with stalled requests: stalled.")
    assert "0 ms" not in page.get_texts("#latency td, #stages dd")
    page.wait_for_text("#problems", names[0])
    page.find_element(f"#racks .down[data-name={names[0]}]")
    cluster.resume_nodes(*names)
    client.wait_for_reply(cookie)
    page.wait_for_texts("#traffic-problems", [])
    cluster.delete_all_volumes()


def check_clients(cluster: Cluster, page: Page) -> None:
    owner = Client(cluster.create_attached_volume("owned", MIB))
    owner.write(0, BLOCK)
    for _ in range(4):
        ApiClient(cluster).call("POST", "/v1/volumes/owned/attach", read_only=True, host=MARKUP)
    page.wait_for_texts("#volume-table .client", [
        f"0 on {socket.gethostname()} owner",
        *(f"{client} on {MARKUP} read-only" for client in (4, 3, 2))])
    page.wait_for_text("#volume-table [data-label=Clients]", "1 more")
    cluster.delete_all_volumes()


def check_dead_gateway(cluster: Cluster, page: Page) -> None:
    for gateway in cluster.get_node_names("gateway"):
        cluster.create_attached_volume(f"on-{gateway}", MIB, "--gateway", gateway)
    with run_gateway_group(cluster):
        client = Client(cluster.create_attached_volume("held", MIB, "--gateway", GROUP_NAME))
        client.write(0, BLOCK)
        holder = find_holder(cluster, "held")
        cluster.kill_nodes(holder)
    page.wait_for_text("#traffic-problems", f"No answer from {holder}")
    page.click_element(f"#node-table [data-name={holder}]")
    page.wait_for_texts(VOLUME_NAMES, ["held", f"on-{holder}"])
    page.wait_for_texts("#volume-table .badge", ["down", "down"])


def check_lost_quorum(cluster: Cluster, page: Page) -> None:
    cluster.kill_nodes("metadata-1", "metadata-2")
    page.wait_for_text("#health", "unavailable")
    page.wait_for_text("#nodes .freshness", "no quorum")
    wait_until_stale(page, SECTIONS[1:])
    assert set(page.get_texts("#status dd, #used")) == {"unknown"}


def check_killed_server(cluster: Cluster, page: Page) -> None:
    cluster.kill_nodes("metadata-0")
    page.wait_for_text("#status .freshness", "does not answer")
    wait_until_stale(page, SECTIONS)
    assert page.get_text("#health") == "unknown"


def test_marks_stale_figures(start_cluster: Callable[..., Cluster], page: Page) -> None:
    cluster = start_cluster(metadata_nodes=3)
    sign_in(cluster, page)

    check_frozen_server(cluster, page)
    check_stalled_writes(cluster, page)
    check_clients(cluster, page)
    check_dead_gateway(cluster, page)
    check_lost_quorum(cluster, page)
    check_killed_server(cluster, page)
