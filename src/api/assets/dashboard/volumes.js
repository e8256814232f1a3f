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
  defineNumberColumn("Used", ({used_bytes}) => formatSize(used_bytes)),
  defineNumberColumn("Used by snapshots", ({snapshot_used_bytes: bytes}) => formatSize(bytes)),
  defineNumberColumn("Snapshots", createSnapshotCell),
];

const MAX_SHOWN_CLIENT_COUNT = 4;
const CLIENT_STATES = Object.entries({
  is_owner: "owner", is_disconnected: "disconnected", is_waiting: "waiting", is_fenced: "fenced",
  is_read_only: "read-only",
});

let cursors = [""];  // The parameter `after` of each page up to the shown one.
let expansion = null;  // The volume whose snapshots are shown: {name, snapshots, note}.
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

function createSnapshotCell({name, snapshot_count}) {
  if (snapshot_count === 0) {
    return "0";
  }
  const isExpanded = name === expansion?.name;
  const button = createElement("button", {"data-name": name, "aria-expanded": isExpanded},
                               `${isExpanded ? "▾" : "▸"} ${formatCount(snapshot_count)}`);
  const createLine = (text, note) => createElement(
      "div", {class: "snapshot"}, text, createElement("span", {class: "note"}, note));
  if (!isExpanded) {
    return button;
  }
  return [button, ...expansion.snapshots?.map(({name, created_at}) =>
    createLine(`${name} `, created_at)) ?? [createLine("", expansion.note)]];
}

async function loadSnapshots(target) {
  try {
    target.snapshots = await fetchAllPages("snapshots", {volume: target.name});
  } catch (error) {
    Object.assign(target, {snapshots: null, note: error.message});
  }
}

async function loadVolumes() {
  const search = getElement("search").value.trim();
  const gateway = getElement("gateway").value;
  const pageCursors = cursors;  // selectPage() may replace `cursors` meanwhile.
  let page = await fetchVolumePage({search, gateway, after: pageCursors.at(-1)});
  while (page.items.length === 0 && page.next === null && pageCursors.length > 1) {
    pageCursors.pop();
    page = await fetchVolumePage({search, gateway, after: pageCursors.at(-1)});
  }
  if (page.items.some(({name}) => name === expansion?.name)) {
    await loadSnapshots(expansion);
  }
  const summary = page.items.length ? `Page ${pageCursors.length}` : "No volumes";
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

function renderLoadedVolumes() {
  if (volumePoller.value) {
    renderVolumes(volumePoller.value);
  }
}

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
  renderLoadedVolumes();
}

getElement("search").oninput = getElement("gateway").onchange = () => selectPage([""]);
getElement("previous-page").onclick = () => selectPage(cursors.slice(0, -1));
getElement("next-page").onclick = () => selectPage([...cursors, volumePoller.value.next]);
addNameClickHandler("volume-table", async (name) => {
  expansion = name === expansion?.name ? null : {name, snapshots: null, note: "Loading…"};
  renderLoadedVolumes();
  if (expansion) {
    await loadSnapshots(expansion);
    renderLoadedVolumes();
  }
});
