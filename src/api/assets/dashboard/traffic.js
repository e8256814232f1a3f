// The section with the clients' requests: charts, stalls and the busiest volumes.

import {fetchResource} from "./api.js";
import {Chart} from "./chart.js";
import {
  addNameClickHandler, createElement, defineNumberColumn, defineTextColumn, getElement,
  renderDefinitions, renderList, renderTable, updateText,
} from "./dom.js";
import {
  formatAge, formatLatency, formatNames, formatNumber, formatThroughput, getSizeExponent,
} from "./format.js";
import {Poller} from "./poller.js";
import {getClusterGroupOutage} from "./status.js";
import {showVolumes} from "./volumes.js";

const INTERVAL_SECONDS = 2;
const HISTORY_MS = 15 * 60 * 1000;
const OPERATIONS = ["reads", "writes", "discards"];
const STAGES = {
  "Wait for buffer space": "write_backpressure",
  "Write queue": "write_queue",
  "Journal append": "journal_append",
  "Commit": "commit",
  "Chunk read": "chunk_read",
};

const charts = [
  new Chart(getElement("operations"), {
    seriesNames: OPERATIONS,
    format: formatNumber,
    getValue: ({total}, name) => total && total[name].per_second,
  }),
  new Chart(getElement("throughput"), {
    seriesNames: ["reads", "writes"],  // A discard transfers no data.
    format: formatThroughput,
    getValue: ({total}, name) => total && total[name].bytes_per_second,
    getUnit: (maximum) => 1024 ** getSizeExponent(maximum),
  }),
  new Chart(getElement("latency"), {
    seriesNames: OPERATIONS,
    format: formatLatency,
    getValue: ({total, meanLatencies}, name) =>
      total?.[name].stalled_seconds ? 1000 * total[name].stalled_seconds : meanLatencies[name],
    getLabel: ({total}, name) =>
      total?.[name].stalled_seconds ? `stalled ${formatAge(total[name].stalled_seconds)}` : null,
  }),
];

const VOLUME_COLUMNS = [
  defineTextColumn("Name", ({name}) => createElement("button", {"data-name": name}, name)),
  defineTextColumn("Gateway", ({gateway}) => gateway),
  defineNumberColumn("Reads/s", ({reads}) => formatNumber(reads.per_second)),
  defineNumberColumn("Writes/s", ({writes}) => formatNumber(writes.per_second)),
  defineNumberColumn("Discards/s", ({discards}) => formatNumber(discards.per_second)),
  defineNumberColumn("Throughput", ({reads, writes}) =>
    formatThroughput(reads.bytes_per_second + writes.bytes_per_second)),
  defineNumberColumn("Write latency after rate limit", ({writes}) => formatMean(writes)),
];

let samples = [];
const previousTotals = new Map();  // The last element of `gateways` that had each name.

// Returns the mean of the requests since each gateway's previous report, or null if there are none.
// The report's own mean omits those that completed between two reports.
function computeMeanLatency({total, gateways = []}, operation) {
  let count = 0;
  let sumMs = 0;
  for (const {name, [operation]: later} of gateways) {
    const earlier = previousTotals.get(name)?.[operation];
    if (!earlier || later.count < earlier.count || later.sum_ms < earlier.sum_ms) {
      count = 0;  // The gateway is new, or has restarted.
      break;
    }
    count += later.count - earlier.count;
    sumMs += later.sum_ms - earlier.sum_ms;
  }
  return count ? sumMs / count : total?.[operation].per_second ? total[operation].mean_ms : null;
}

// Without a completion there is no mean, which the API reports as 0.
function formatMean(statistics) {
  return statistics?.per_second ? formatLatency(statistics.mean_ms) : "–";
}

function listProblems({total, stalled_volumes, errors_per_second, unresponsive_nodes}) {
  const problems = OPERATIONS.filter((name) => total?.[name].stalled_seconds).map(
      (name) => `Stalled ${name}: waiting for up to ${formatAge(total[name].stalled_seconds)}.`);
  if (stalled_volumes.length) {
    problems.push(`Volumes with stalled requests: ${formatNames(stalled_volumes)}.`);
  }
  if (errors_per_second) {
    problems.push(`${formatNumber(errors_per_second)} requests per second fail.`);
  }
  if (unresponsive_nodes.length) {
    problems.push(`No answer from ${formatNames(unresponsive_nodes)}, whose traffic is unknown.`);
  }
  return problems;
}

function renderTraffic(report) {
  const time = Date.now();
  const silentGateways = formatNames(report.unresponsive_nodes);
  samples = samples.filter((sample) => sample.time > time - HISTORY_MS && sample.time < time);
  samples.push({
    time,
    total: report.total,
    meanLatencies:
        Object.fromEntries(OPERATIONS.map((name) => [name, computeMeanLatency(report, name)])),
    followsGap: trafficPoller.getStalenessReason() !== null,
    note: silentGateways && `Without ${silentGateways}`,
  });
  report.gateways?.forEach((totals) => previousTotals.set(totals.name, totals));
  charts.forEach((chart) => chart.setSamples(samples));
  renderList("traffic-problems", listProblems(report));
  renderTable(getElement("busiest"), VOLUME_COLUMNS, report.volumes);
  updateText(getElement("busiest-note"),
             !report.total ? "Unknown." : report.volumes.length ? "" : "No request completed.");
  renderDefinitions("stages", Object.fromEntries(Object.entries(STAGES).map(
      ([term, name]) => [term, formatMean(report.stages.find(({stage}) => stage === name))])));
}

export const trafficPoller = new Poller({
  intervalSeconds: INTERVAL_SECONDS,
  load: () => fetchResource("top", {gateways_only: true, interval_seconds: INTERVAL_SECONDS}),
  render: renderTraffic,
  getSuspensionReason: getClusterGroupOutage,
});

// An attached snapshot is listed as VOLUME@SNAPSHOT.
addNameClickHandler("busiest", (name) => showVolumes({search: name.split("@")[0]}));
