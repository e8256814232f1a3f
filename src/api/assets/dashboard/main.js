// Starts the dashboard: each section has a Poller, and one timer drives them all.

import {getElement, updateText} from "./dom.js";
import {renderHealth, renderSectionFreshness} from "./freshness.js";
import {nodePoller} from "./nodes.js";
import {getToken, getVolumePrefix, showLoginForm, signOut} from "./session.js";
import {statusPoller} from "./status.js";
import {trafficPoller} from "./traffic.js";
import {volumePoller} from "./volumes.js";

const TIMER_INTERVAL_MS = 200;
const POLLERS =
    {status: statusPoller, traffic: trafficPoller, volumes: volumePoller, nodes: nodePoller};

// A token with a prefix may read neither the traffic nor the nodes.
function renderTokenScope() {
  const prefix = getVolumePrefix();
  updateText(getElement("token-scope"), prefix === null ? "" :
    `This token shows only the volumes whose names start with "${prefix}", and no problems, ` +
        "traffic or nodes. The figures under Cluster include all other volumes.");
  ["traffic", "nodes", "gateway"].forEach((id) => getElement(id).hidden = prefix !== null);
}

function updatePage() {
  renderTokenScope();
  renderHealth(statusPoller);
  for (const [id, poller] of Object.entries(POLLERS)) {
    renderSectionFreshness(id, poller);
    if (!document.hidden && !getElement(id).hidden) {
      poller.refreshIfDue();
    }
  }
}

if (getToken()) {
  getElement("cluster").hidden = getElement("session").hidden = false;
  getElement("sign-out").onclick = () => signOut();
  document.onvisibilitychange = updatePage;  // The timers of a hidden tab are throttled.
  setInterval(updatePage, TIMER_INTERVAL_MS);
  updatePage();
} else {
  showLoginForm();
}
