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
    getValue: ({total}, name) => total?.[name].per_second ? total[name].mean_ms : null,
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
    followsGap: trafficPoller.getStalenessReason() !== null,
    note: silentGateways && `Without ${silentGateways}`,
  });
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
