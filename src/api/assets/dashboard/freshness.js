// Marks the figures that are stale or unknown, with their age.

import {getElement, updateText} from "./dom.js";
import {formatAge} from "./format.js";

export function renderSectionFreshness(id, poller) {
  const reason = poller.getStalenessReason();
  const state = poller.value ? `Stale, ${formatAge(poller.getAgeSeconds())} old` : "Unknown";
  getElement(id).classList.toggle("stale", reason !== null);
  updateText(getElement(id).querySelector(".freshness"), reason ? `${state}: ${reason}` : "");
}

export function renderHealth(statusPoller) {
  const reason = statusPoller.getStalenessReason();
  const health = reason ? "unknown" : statusPoller.value.health;
  getElement("health").className = `badge ${health}`;
  updateText(getElement("health"), health);
  if (statusPoller.value) {
    const age = formatAge(statusPoller.getAgeSeconds());
    updateText(getElement("age"), `Updated ${age} ago`);
    updateText(getElement("connection"), reason === null ? "" :
      `No status from ${location.host} for ${age}. Any other metadata node also serves this page.`);
  }
}
