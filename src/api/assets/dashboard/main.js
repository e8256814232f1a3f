// Starts the dashboard: each section has a Poller, and one timer drives them all.

import {getElement} from "./dom.js";
import {renderHealth, renderSectionFreshness} from "./freshness.js";
import {nodePoller} from "./nodes.js";
import {getToken, showLoginForm, signOut} from "./session.js";
import {statusPoller} from "./status.js";
import {trafficPoller} from "./traffic.js";
import {volumePoller} from "./volumes.js";

const TIMER_INTERVAL_MS = 200;
const POLLERS =
    {status: statusPoller, traffic: trafficPoller, volumes: volumePoller, nodes: nodePoller};

function updatePage() {
  renderHealth(statusPoller);
  for (const [id, poller] of Object.entries(POLLERS)) {
    renderSectionFreshness(id, poller);
    if (!document.hidden) {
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
