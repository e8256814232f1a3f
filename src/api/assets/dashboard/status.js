// The section with the problems, the space and the backlogs of the cluster.

import {fetchResource} from "./api.js";
import {getElement, renderDefinitions, renderList, updateText} from "./dom.js";
import {formatCount, formatSize} from "./format.js";
import {Poller} from "./poller.js";

function renderStatus(status) {
  renderList("problems", status.problems);
  renderList("warnings", status.warnings);

  // The figures lack the contribution of each group without a leader.
  const isKnown = status.metadata_available;
  const formatFigure = (name, format = formatCount) => isKnown ? format(status[name]) : "unknown";
  updateText(getElement("used"), formatFigure("raw_used_bytes", formatSize));
  updateText(getElement("capacity"),
             isKnown ? `of ${formatSize(status.raw_capacity_bytes)} used` : "");
  getElement("capacity-bar").hidden = !isKnown;
  getElement("capacity-bar").value = status.raw_used_bytes / (status.raw_capacity_bytes || 1);
  renderDefinitions("writable", {
    "Writable": formatFigure("writable_bytes", formatSize),
    "After tolerated failures": formatFigure("writable_bytes_after_failures", formatSize),
  });
  renderDefinitions("stored", {
    "Volumes": formatFigure("volume_count"),
    "Before coding": formatFigure("stored_bytes", formatSize),
    "Of that, to compact": formatFigure("dead_bytes", formatSize),
  });
  renderDefinitions("tolerance", {
    "Storage hosts, for reads": formatFigure("tolerated_data_failure_count"),
    "Storage hosts, for writes": formatFigure("tolerated_write_failure_count"),
    "Metadata nodes": formatFigure("tolerated_metadata_failure_count"),
  });
  renderDefinitions("backlogs", {
    "Chunks to repair": formatFigure("degraded_chunk_count"),
    "Chunks to spread": formatFigure("exposed_chunk_count"),
    "Segments to destage": formatFigure("segment_count"),
  });
}

export const statusPoller =
    new Poller({intervalSeconds: 2, load: () => fetchResource("status"), render: renderStatus});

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
