// The section with a map of all nodes, and a table of those that match a search or are not up.

import {fetchAllPages} from "./api.js";
import {
  addNameClickHandler, createBadge, createElement, defineNumberColumn, defineTextColumn, getElement,
  renderTable, updateChildren, updateText,
} from "./dom.js";
import {compareNames, formatCount, formatSize} from "./format.js";
import {Poller} from "./poller.js";
import {getClusterGroupOutage} from "./status.js";
import {setGateways, showVolumes} from "./volumes.js";

const MAX_ROW_COUNT = 12;
const MIN_DENSE_NODE_COUNT = 2000;

const COLUMNS = [
  defineTextColumn("Name", ({name, role}) => role === "gateway"
      ? [`${name} `, createElement("button", {"data-name": name}, "Show volumes")] : name),
  defineTextColumn("State", (node) =>
    getStates(node).flatMap((state) => [createBadge(state), " "])),
  defineTextColumn("Host", ({host}) => host),
  defineTextColumn("Rack", ({rack}) => rack),
  defineNumberColumn("Used", (node) => node.capacity_bytes ? formatSize(node.used_bytes) : "–"),
  defineNumberColumn("Capacity", ({capacity_bytes: bytes}) => bytes ? formatSize(bytes) : "–"),
];

function getStates({maintenance_until, up, state}) {
  if (state === "retired") {
    return [state];
  }
  if (maintenance_until) {
    return up ? ["maintenance"] : ["maintenance", "down"];
  }
  return [!up ? "down" : state === "active" ? "up" : state];
}

const getState = (node) => getStates(node).join(" ");

// As in `caldera status`, because a retired node is expected to stop.
const isCounted = ({up, state}) => up || state !== "retired";
const getGroupName = ({role, rack}) => role === "storage" ? rack : `${role} nodes`;
const countUpNodes = (nodes) => nodes.filter(({up}) => up).length;
const hasFailure = (nodes) => nodes.some((node) => getState(node) === "down");

function createNodeCell(node) {
  const state = getState(node);
  const cell = createElement(
      "i", {class: `node ${state}`, title: `${node.name}: ${getStates(node).join(", ")}`,
            "data-name": node.name});
  const usedPercent = Math.round(100 * node.used_bytes / (node.capacity_bytes || 1));
  cell.style.setProperty("--used", `${usedPercent}%`);
  return cell;
}

// Groups storage nodes by rack, and the other nodes by role. Groups with a failure come first.
function renderRacks(nodes) {
  const groups = new Map(nodes.map((node) => [getGroupName(node), []]));
  nodes.forEach((node) => groups.get(getGroupName(node)).push(node));
  const racks = [...groups].sort(([, left], [, right]) => hasFailure(right) - hasFailure(left));
  getElement("racks").classList.toggle("dense", nodes.length >= MIN_DENSE_NODE_COUNT);
  updateChildren(getElement("racks"), racks.map(([name, members]) => createElement(
      "div", {class: hasFailure(members) ? "rack has-failure" : "rack"},
      createElement("span", {class: "note"}, `${countUpNodes(members)}/${members.length}`), name,
      createElement("div", {}, ...members.map(createNodeCell)))));
}

function renderNodeTable(nodes) {
  const search = getElement("node-search").value.trim();
  const getLabels = ({name, host, rack}) => [name, host, rack];
  const matches = nodes.filter((node) =>
    search ? getLabels(node).some((label) => label.includes(search))
           : isCounted(node) && getState(node) !== "up");
  const isExactMatch = (node) => search !== "" && getLabels(node).includes(search);
  matches.sort((left, right) => isExactMatch(right) - isExactMatch(left) || left.up - right.up);
  const rows = matches.slice(0, MAX_ROW_COUNT);
  renderTable(getElement("node-table"), COLUMNS, rows);
  updateText(getElement("node-note"),
             `${search ? "Matches" : "Not in normal service"}: ${formatCount(matches.length)}` +
                 (rows.length < matches.length ? `, showing ${rows.length}` : ""));
}

async function loadNodes() {
  const nodes = await fetchAllPages("nodes");
  return nodes.sort((left, right) => (left.role === "storage") - (right.role === "storage") ||
      compareNames(getGroupName(left), getGroupName(right)) || compareNames(left.name, right.name));
}

function renderNodes(allNodes) {
  const nodes = allNodes.filter(isCounted);
  updateText(getElement("node-count"),
             `${formatCount(countUpNodes(nodes))} of ${formatCount(nodes.length)} up`);
  renderNodeTable(allNodes);
  renderRacks(nodes);
  setGateways(nodes.filter(({role}) => role === "gateway"));
}

export const nodePoller = new Poller({
  intervalSeconds: 5,
  load: loadNodes,
  render: renderNodes,
  getSuspensionReason: getClusterGroupOutage,
});

getElement("node-search").oninput = () => nodePoller.value && renderNodeTable(nodePoller.value);
addNameClickHandler("node-table", (gateway) => showVolumes({gateway}));
addNameClickHandler("racks", (name) => {
  getElement("node-search").value = name;
  renderNodeTable(nodePoller.value);
  getElement("nodes").scrollIntoView();
});
