// The section that finds volumes by name and by gateway.

import {fetchAllPages} from "./api.js";
import {
  addNameClickHandler, createBadge, createElement, defineNumberColumn, defineTextColumn, getElement,
  renderTable, updateChildren, updateText,
} from "./dom.js";
import {compareNames, formatCount, formatSize} from "./format.js";
import {Poller} from "./poller.js";
import {getShardOutage} from "./status.js";
import {fetchVolumePage} from "./volume_query.js";

const COLUMNS = [
  defineTextColumn("Name", ({name}) => name),
  defineTextColumn("Gateway", createGatewayCell),
  defineTextColumn("Clients", createClientCell),
  defineNumberColumn("Size", ({size_bytes}) => formatSize(size_bytes)),
  defineNumberColumn("Stored", ({stored_bytes}) => formatSize(stored_bytes)),
  defineNumberColumn("Snapshots", createSnapshotCell),
];

const MAX_SHOWN_CLIENT_COUNT = 4;
const CLIENT_STATES = Object.entries({
  is_owner: "owner", is_disconnected: "disconnected", is_waiting: "waiting", is_fenced: "fenced",
  is_read_only: "read-only",
});

let cursors = [""];  // The parameter `after` of each page up to the shown one.
let expandedVolumeName = null;
let downGatewayNames = new Set();

// `gateway` may be a group, and `holder` is then the member that has opened the volume.
function createGatewayCell({gateway, holder}) {
  if (gateway === null) {
    return createElement("span", {class: "note"}, "detached");
  }
  const name = holder ?? gateway;
  return [name === gateway ? `${name} ` : `${name} (${gateway}) `,
          downGatewayNames.has(name) ? createBadge("down") : ""];
}

// Shows the owner first, then the waiting clients, then the newest.
function createClientCell({clients = []}) {
  const sortedClients = [...clients].sort((left, right) =>
    right.is_owner - left.is_owner || right.is_waiting - left.is_waiting ||
    right.client - left.client);
  const lines = sortedClients.slice(0, MAX_SHOWN_CLIENT_COUNT).map((info) => createElement(
      "div", {class: "client"}, info.host ? `${info.client} on ${info.host} ` : `${info.client} `,
      createElement("span", {class: "note"},
                    CLIENT_STATES.filter(([key]) => info[key]).map(([, text]) => text).join(", "))));
  const hiddenCount = clients.length - lines.length;
  return [...lines, hiddenCount ? createElement("div", {class: "note"}, `${hiddenCount} more`) : ""];
}

function createSnapshotCell({name, snapshot_count, snapshots}) {
  if (snapshot_count === 0) {
    return "0";
  }
  const button = createElement("button", {"data-name": name, "aria-expanded": Boolean(snapshots)},
                               `${snapshots ? "▾" : "▸"} ${formatCount(snapshot_count)}`);
  return [button, ...(snapshots ?? []).map((snapshot) => createElement(
      "div", {class: "snapshot"}, `${snapshot.name} `,
      createElement("span", {class: "note"}, snapshot.created_at)))];
}

async function loadVolumes() {
  const search = getElement("search").value.trim();
  const page =
      await fetchVolumePage({search, gateway: getElement("gateway").value, after: cursors.at(-1)});
  const expandedVolume = page.items.find(({name}) => name === expandedVolumeName);
  if (expandedVolume) {
    expandedVolume.snapshots = await fetchAllPages("snapshots", {volume: expandedVolume.name});
  }
  const summary = page.items.length ? `Page ${cursors.length}` : "No volumes";
  return {...page, note: search ? `${summary} for "${search}"` : summary};
}

function renderVolumes({items, next, note}) {
  renderTable(getElement("volume-table"), COLUMNS, items);
  updateText(getElement("volume-note"), note);
  getElement("previous-page").disabled = cursors.length === 1;
  getElement("next-page").disabled = next === null;
}

export const volumePoller = new Poller({
  intervalSeconds: 5,
  load: loadVolumes,
  render: renderVolumes,
  getSuspensionReason: getShardOutage,
});

function selectPage(newCursors) {
  cursors = newCursors;
  getElement("previous-page").disabled = getElement("next-page").disabled = true;
  volumePoller.reset();
}

export function showVolumes({search = "", gateway = ""}) {
  getElement("search").value = search;
  getElement("gateway").value = gateway;
  selectPage([""]);
  getElement("volumes").scrollIntoView();
}

// Lists the gateways that are down first. The selected one stays, even if it has been removed.
export function setGateways(gateways) {
  downGatewayNames = new Set(gateways.filter(({up}) => !up).map(({name}) => name));
  const select = getElement("gateway");
  const selectedName = select.value;
  const names = gateways.map(({name}) => name).sort((left, right) =>
    downGatewayNames.has(right) - downGatewayNames.has(left) || compareNames(left, right));
  updateChildren(select, [...new Set(["", ...names, selectedName])].map((name) => createElement(
      "option", {value: name},
      downGatewayNames.has(name) ? `${name} (down)` : name || "All gateways")));
  select.value = selectedName;
  if (volumePoller.value) {
    renderVolumes(volumePoller.value);
  }
}

getElement("search").oninput = getElement("gateway").onchange = () => selectPage([""]);
getElement("previous-page").onclick = () => selectPage(cursors.slice(0, -1));
getElement("next-page").onclick = () => selectPage([...cursors, volumePoller.value.next]);
addNameClickHandler("volume-table", (name) => {
  expandedVolumeName = name === expandedVolumeName ? null : name;
  volumePoller.requestRefresh();
});
