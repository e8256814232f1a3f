// Shows the cluster through GET requests of the API. Text from the cluster enters the page only as
// text nodes and attribute values, never as markup.

const REFRESH_INTERVAL_MS = 2000;
const CHART_SAMPLE_COUNT = 60;
const MAX_VOLUME_COUNT = 50;
const MAX_PAGE_SIZE = 10000;
const OPERATIONS = ["read", "write"];
const WRITE_STAGES = {Queue: "write_queue", "Journal append": "journal_append", Commit: "commit"};

const getElement = (id) => document.getElementById(id);

function createElement(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

function createSvgElement(tag, attributes, ...children) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  Object.entries(attributes).forEach(([name, value]) => element.setAttribute(name, value));
  element.append(...children);
  return element;
}

function formatSize(bytes) {
  const units = ["B", "KiB", "MiB", "GiB", "TiB", "PiB", "EiB"];
  const exponent = Math.floor(Math.log2(Math.max(bytes, 1)) / 10);
  return `${Number((bytes / 1024 ** exponent).toFixed(1))} ${units[exponent]}`;
}

const formatCount = (count) => Math.round(count).toLocaleString("en");
const formatDuration = (seconds) => `${(seconds * 1000).toFixed(2)} ms`;

function showLogin(isShown) {
  getElement("login").hidden = !isShown;
  getElement("cluster").hidden = getElement("health").hidden = isShown;
}

function showError(error) {
  getElement("error").textContent = error.message;
}

async function fetchResource(path, parameters = {}) {
  const headers = {Authorization: `Bearer ${sessionStorage.token}`};
  const query = Object.entries(parameters).map((entry) => entry.map(encodeURIComponent).join("="));
  const response = await fetch(`v1/${path}?${query.join("&")}`, {headers});
  if (response.status === 401) {
    sessionStorage.removeItem("token");
    showLogin(true);
    throw new Error("The token is invalid.");
  }
  if (!response.ok) {
    throw new Error((await response.json()).error.message);
  }
  return path === "metrics" ? response.text() : response.json();
}

async function fetchAllPages(path, parameters = {}) {
  const items = [];
  for (let after = ""; after !== null;) {
    const page = await fetchResource(path, {...parameters, after});
    items.push(...page.items);
    after = page.next;
  }
  return items;
}

// Returns a Map from each series, with its labels, to its value.
function parseMetrics(text) {
  return new Map([...text.matchAll(/^caldera_(.*) (\S+)$/gm)].map(
      ([, series, value]) => [series, Number(value)]));
}

function renderDefinitions(id, definitions) {
  getElement(id).replaceChildren(...Object.entries(definitions).flatMap(
      ([term, value]) => [createElement("dt", {}, term), createElement("dd", {}, value)]));
}

function renderStatus(status, metrics) {
  Object.assign(getElement("health"), {textContent: status.health, className: status.health});
  for (const id of ["problems", "warnings"]) {
    getElement(id).replaceChildren(...status[id].map((text) => createElement("li", {}, text)));
  }

  const formatMetric = (series, format = formatCount) =>
    metrics.has(series) ? format(metrics.get(series)) : "unknown";
  getElement("capacity").textContent = `${formatMetric("raw_used_bytes", formatSize)} of ` +
      formatMetric("raw_capacity_bytes", formatSize);
  getElement("capacity-meter").value = status.raw_used_bytes / (status.raw_capacity_bytes || 1);
  getElement("volume-count").textContent = `${formatMetric("volumes")} in total`;
  renderDefinitions("stored", {
    "Before coding": formatMetric("stored_bytes", formatSize),
    "Of that, to compact": formatMetric("dead_bytes", formatSize),
  });
  renderDefinitions("tolerance", {
    "Storage hosts, for reads": formatMetric('tolerated_failures{kind="data"}'),
    "Storage hosts, for writes": formatMetric('tolerated_failures{kind="write"}'),
    "Metadata nodes": formatMetric('tolerated_failures{kind="metadata"}'),
  });
  renderDefinitions("backlogs", {
    "Chunks to repair": formatMetric("degraded_chunks"),
    "Segments to destage": formatMetric("journal_segments"),
    "To reclaim, estimated": formatMetric("unreferenced_bytes", formatSize),
  });
}

const trafficSamples = [];
let previousScrape = null;

function recordTraffic(metrics) {
  const scrape = {metrics, seconds: performance.now() / 1000};
  // A series that is new, or whose gateway has restarted, contributes nothing.
  const getRate = (name, lastLabel) => [...metrics]
      .filter(([series]) => series.startsWith(`${name}{`) && series.endsWith(`"${lastLabel}"}`))
      .map(([series, value]) => value - (previousScrape.metrics.get(series) ?? value))
      .reduce((sum, increase) => sum + Math.max(increase, 0), 0) /
      (scrape.seconds - previousScrape.seconds);
  const getMean = (histogram, lastLabel) =>
    getRate(`${histogram}_sum`, lastLabel) / (getRate(`${histogram}_count`, lastLabel) || 1);
  if (previousScrape) {
    renderDefinitions("stages", Object.fromEntries(Object.entries(WRITE_STAGES).map(
        ([term, stage]) => [term, formatDuration(getMean("stage_duration_seconds", stage))])));
    trafficSamples.push(Object.fromEntries(OPERATIONS.map((operation) => {
      const operations = getRate("nbd_request_duration_seconds_count", operation);
      const latency = getMean("nbd_request_duration_seconds", operation);
      return [operation, {operations, latency, throughput: getRate("nbd_bytes_total", operation)}];
    })));
    trafficSamples.splice(0, trafficSamples.length - CHART_SAMPLE_COUNT);
  }
  previousScrape = scrape;
}

function renderChart(quantity, format) {
  const getValues = (operation) => trafficSamples.map((sample) => sample[operation][quantity]);
  const maximum = Math.max(...OPERATIONS.flatMap(getValues), 0) || 1;
  const width = Math.max(trafficSamples.length - 1, 1);
  const labels = OPERATIONS.map((operation) => createElement(
      "div", {className: operation},
      `${operation} ${trafficSamples.length ? format(getValues(operation).at(-1)) : "…"}`));
  const lines = OPERATIONS.map((operation) => createSvgElement("polyline", {
    class: operation,
    points: getValues(operation).map((value, index) => `${index},${1 - value / maximum}`).join(" "),
  }));
  const section = getElement(quantity);
  section.replaceChildren(
      section.firstElementChild, ...labels,
      createSvgElement("svg", {viewBox: `0 -0.1 ${width} 1.1`, preserveAspectRatio: "none"},
                       ...lines));
}

function renderTraffic() {
  renderChart("operations", (rate) => `${formatCount(rate)} /s`);
  renderChart("throughput", (rate) => `${formatSize(rate)}/s`);
  renderChart("latency", formatDuration);
}

function createNodeCell(node) {
  const state = node.maintenance_until ? "maintenance" : node.up ? node.state : "down";
  const space = node.capacity_bytes
      ? `, ${formatSize(node.used_bytes)} of ${formatSize(node.capacity_bytes)}` : "";
  const cell =
      createElement("span", {className: `node ${state}`, title: `${node.name}: ${state}${space}`});
  cell.style.setProperty("--used", `${100 * node.used_bytes / (node.capacity_bytes || 1)}%`);
  return cell;
}

// Groups storage nodes by rack, and the other nodes by role.
function renderRacks(nodes) {
  const compareNames = new Intl.Collator("en", {numeric: true}).compare;
  const getGroup = (node) => node.role === "storage" ? node.rack : `${node.role} nodes`;
  const groups = new Map();
  nodes.sort((left, right) => (left.role === "storage") - (right.role === "storage") ||
      compareNames(getGroup(left), getGroup(right)) || compareNames(left.name, right.name));
  const shownNodes = nodes.filter(({state}) => state !== "retired");
  for (const node of shownNodes) {
    groups.set(getGroup(node), [...groups.get(getGroup(node)) ?? [], createNodeCell(node)]);
  }
  getElement("racks").replaceChildren(...[...groups].map(([name, cells]) => {
    const rack =
        createElement("div", {className: "rack"}, name, createElement("div", {}, ...cells));
    rack.classList.toggle("has-failure", rack.querySelector(".down") !== null);
    return rack;
  }));
  const upCount = shownNodes.filter(({up}) => up).length;
  getElement("node-note").textContent =
      `${formatCount(upCount)} of ${formatCount(shownNodes.length)} up`;
}

function createSnapshotList(volume) {
  const summary = createElement("summary", {}, formatCount(volume.snapshot_count));
  const details = createElement("details", {}, summary);
  const loadSnapshots = async () => {
    const snapshots = await fetchAllPages("snapshots", {volume: volume.name});
    details.replaceChildren(summary, ...snapshots.map((snapshot) => createElement(
        "div", {}, `${snapshot.name} `,
        createElement("span", {className: "note"}, snapshot.created_at))));
  };
  details.ontoggle = () => details.open && loadSnapshots().catch(showError);
  return details;
}

// Listing is proportional to the number of volumes, so it runs on demand and not on a timer.
async function refreshVolumes() {
  const search = getElement("search").value;
  const page = await fetchResource("volumes", {search, limit: MAX_VOLUME_COUNT});
  if (search !== getElement("search").value) {
    return;
  }
  getElement("volume-note").textContent =
      `${page.next === null ? "" : "The first "}${page.items.length}` +
      (search === "" ? "" : ` matching "${search}"`);
  getElement("volume-note").hidden = search === "" && page.next === null;
  getElement("volumes").replaceChildren(...page.items.map((volume) => createElement("tr", {}, ...[
    volume.name, formatSize(volume.size_bytes), formatSize(volume.stored_bytes),
    volume.gateway ?? "detached", volume.snapshot_count ? createSnapshotList(volume) : "0",
  ].map((content) => createElement("td", {}, content)))));
}

let listedVolumeCount = null;

async function refreshCluster() {
  const [status, metrics] = await Promise.all([
    fetchResource("status"), fetchResource("metrics", {role: "gateway"}).then(parseMetrics)]);
  showLogin(false);
  renderStatus(status, metrics);
  recordTraffic(metrics);
  renderTraffic();
  // Without a metadata leader, listings would wait until their timeout.
  if (metrics.has("volumes")) {
    renderRacks(await fetchAllPages("nodes", {limit: MAX_PAGE_SIZE}));
    if (listedVolumeCount !== status.volume_count) {
      await refreshVolumes();
      listedVolumeCount = status.volume_count;
    }
  }
}

async function runRefreshLoop() {
  while (sessionStorage.token) {
    if (!document.hidden) {
      const error = await refreshCluster().then(() => null, (reason) => reason);
      showError(error ?? {message: ""});
      getElement("cluster").classList.toggle("stale", error !== null);
    }
    if (sessionStorage.token) {
      await new Promise((resolve) => setTimeout(resolve, REFRESH_INTERVAL_MS));
    }
  }
  showLogin(true);
}

let searchTimer;
getElement("search").oninput = () => {
  clearTimeout(searchTimer);
  searchTimer = setTimeout(() => refreshVolumes().catch(showError), 200);
};
getElement("login").onsubmit = (event) => {
  event.preventDefault();
  sessionStorage.token = getElement("token").value.trim();
  location.reload();
};
runRefreshLoop();
