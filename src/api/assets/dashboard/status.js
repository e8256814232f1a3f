// The section with the problems, the space and the backlogs of the cluster.

import {fetchResource} from "./api.js";
import {getElement, renderDefinitions, renderList, updateText} from "./dom.js";
import {formatCount, formatSize} from "./format.js";
import {Poller} from "./poller.js";
import {getVolumePrefix} from "./session.js";

const TOLERANCE_SUBJECTS = Object.entries({
  tolerated_data_failure_count: "reads",
  tolerated_write_failure_count: "writes",
  tolerated_metadata_failure_count: "metadata",
});

// Only the cluster group can verify an issued token. With any other, its outage is in the status.
async function loadStatus() {
  try {
    return await fetchResource("status");
  } catch (error) {
    if (error.code !== "unavailable" || !error.message.includes("token")) {
      throw error;
    }
    const problem = "The metadata service has no quorum, cannot be reached, or is too slow, so " +
        "it cannot verify this token. For details, sign in with read-only.token.";
    return {health: "unavailable", problems: [problem], warnings: [], metadata_available: false};
  }
}

function renderExhaustedTolerance(status) {
  const subjects = TOLERANCE_SUBJECTS
      .filter(([name]) => status.metadata_available && status[name] === 0)
      .map(([, subject]) => subject);
  updateText(getElement("exhausted-tolerance"),
             subjects.length ? `No failure tolerance is left for ${subjects.join(" and ")}.` : "");
}

function renderStatus(status) {
  renderExhaustedTolerance(status);
  renderList("problems", status.problems);
  renderList("warnings", status.warnings);

  // The figures lack the contribution of each group without a leader.
  const isKnown = status.metadata_available;
  const formatFigure = (name, format = formatCount) => isKnown ? format(status[name]) : "unknown";
  updateText(getElement("used"), formatFigure("raw_used_bytes", formatSize));
  updateText(getElement("capacity"),
             isKnown ? `of ${formatSize(status.raw_capacity_bytes)} used` : "");
  getElement("capacity-bar").hidden = !isKnown;
  getElement("capacity-bar").value =
      isKnown ? status.raw_used_bytes / (status.raw_capacity_bytes || 1) : 0;
  renderDefinitions("writable", {
    "Writable": formatFigure("writable_bytes", formatSize),
    "After tolerated failures": formatFigure("writable_bytes_after_failures", formatSize),
  });
  renderDefinitions("stored", {
    ...getVolumePrefix() === null && {"Volumes": formatFigure("volume_count")},
    "Before coding": formatFigure("stored_bytes", formatSize),
    "Of that, to compact": formatFigure("dead_bytes", formatSize),
  });
  renderDefinitions("tolerance", {
    "Storage hosts, for reads": formatFigure("tolerated_data_failure_count"),
    "Storage hosts, for writes": formatFigure("tolerated_write_failure_count"),
    "Metadata nodes": formatFigure("tolerated_metadata_failure_count"),
  }, (count) => count === "0" ? "critical" : "");
  renderDefinitions("backlogs", {
    "Chunks to repair": formatFigure("degraded_chunk_count"),
    "Chunks to spread": formatFigure("exposed_chunk_count"),
    "Segments to destage": formatFigure("segment_count"),
  });
}

export const statusPoller = new Poller({intervalSeconds: 2, load: loadStatus, render: renderStatus});

// These two return why a request cannot succeed, or null. Such a request would occupy one of the
// server's operation slots until its timeout.
export function getClusterGroupOutage() {
  return statusPoller.getStalenessReason() ??
      (statusPoller.value.format_version ? null : "the metadata service has no quorum");
}

export function getShardOutage() {
  return getClusterGroupOutage() ??
      (statusPoller.value.metadata_available ? null : "a metadata shard is unavailable");
}
