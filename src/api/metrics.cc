#include "api/metrics.h"

#include <algorithm>
#include <array>

#include "api/metric_writer.h"
#include "base/gauge.h"
#include "base/request_counters.h"
#include "management/statistics_client.h"
#include "management/status.h"
#include "protocol/geometry.h"

namespace caldera::api {
namespace {

using management::ClusterStatus;
using management::Health;
using management::NodeInfo;
using management::NodeRole;

constexpr std::array kNbdOperations{"read", "write", "zero"};

// Without a membership, the status has already used its timeout, and any node may be down.
constexpr Duration kOutageQueryTimeout = 1s;
constexpr Duration kOutageScrapeTimeout = 3s;

void add_gauge(MetricWriter& writer, std::string_view name, std::string_view help, double value,
               std::string_view labels = {}) {
  writer.add_sample({name, "gauge", help}, labels, value);
}

uint64_t estimate_unreferenced_bytes(const ClusterStatus& status) {
  const uint64_t coded_bytes = status.stored_bytes / kDataFragmentCount * kFragmentCount;
  return status.raw_used_bytes - std::min(status.raw_used_bytes, coded_bytes);
}

void add_cluster_metrics(MetricWriter& writer, const ClusterStatus& status) {
  for (const Health health : {Health::kOk, Health::kDegraded, Health::kUnavailable}) {
    add_gauge(writer, "health", "1 for the current state of the cluster.", status.health == health,
              format_label("state", management::format_health(health)));
  }
  // Without a leader the following values are unknown, and 0 would be a wrong answer.
  if (!status.is_metadata_available) {
    return;
  }
  for (const auto& [kind, count] :
       {std::pair("data", status.tolerated_data_failure_count),
        std::pair("write", status.tolerated_write_failure_count),
        std::pair("metadata", status.tolerated_metadata_failure_count)}) {
    add_gauge(writer, "tolerated_failures", "Further failures that the cluster survives.", count,
              format_label("kind", kind));
  }
  add_gauge(writer, "raw_capacity_bytes", "Capacity of the storage nodes.",
            status.raw_capacity_bytes);
  add_gauge(writer, "raw_used_bytes", "Space allocated to fragments.", status.raw_used_bytes);
  add_gauge(writer, "writable_bytes", "Client data that still fits on 11 hosts.",
            status.writable_bytes);
  add_gauge(writer, "writable_after_failures_bytes",
            "Client data that fits after the tolerated host failures.",
            status.writable_bytes_after_failures);
  add_gauge(writer, "stored_bytes", "Data that maps reference, before coding.",
            status.stored_bytes);
  add_gauge(writer, "unreferenced_bytes", "Estimate of allocated space that no map references.",
            estimate_unreferenced_bytes(status));
  add_gauge(writer, "dead_bytes", "Blocks in chunks that no version shows, before coding.",
            status.dead_bytes);
  add_gauge(writer, "format_version", "The active format version.", status.format_version);
  add_gauge(writer, "volumes", "Volumes.", status.volume_count);
  add_gauge(writer, "degraded_chunks", "Chunks and segments that await repair.",
            status.degraded_chunk_count);
  add_gauge(writer, "exposed_chunks", "Chunks and segments that await spreading.",
            status.exposed_chunk_count);
  add_gauge(writer, "journal_segments", "Journal segments that await destaging.",
            status.segment_count);
  add_gauge(writer, "tail_entries", "Map entries that await destaging.", status.tail_entry_count);
}

void add_backup_metrics(MetricWriter& writer,
                        const std::vector<management::VolumeBackupInfo>& volumes,
                        bool lists_volumes) {
  const management::BackupSummary summary = management::summarize_backups(volumes);
  add_gauge(writer, "pending_backups", "Volumes with a snapshot that awaits its off-site backup.",
            summary.pending_count);
  add_gauge(writer, "late_backups", "Volumes whose off-site backup is late.", summary.late_count);
  add_gauge(writer, "failing_backups", "Volumes whose last attempt at an off-site backup failed.",
            summary.failed_count);
  for (const management::VolumeBackupInfo& info : volumes) {
    if (lists_volumes && info.last_snapshot_time) {
      add_gauge(
          writer, "last_backup_timestamp_seconds",
          "Creation of the snapshot of a volume's last off-site backup.",
          info.last_snapshot_time->time_since_epoch() / 1s,
          format_label("volume", info.volume) + "," + format_label("schedule", info.schedule));
    }
  }
}

void add_node_metrics(MetricWriter& writer, const NodeInfo& node, const std::string& labels) {
  add_gauge(writer, "node_up", "Whether the cluster considers the node up.", node.is_up, labels);
  if (node.release) {
    add_gauge(writer, "node_version_info", "1, with the release that the node has reported.", 1,
              labels + "," + format_label("version", *node.release));
  }
  if (node.role == NodeRole::kStorage) {
    add_gauge(writer, "node_capacity_bytes", "Capacity of a storage node.", node.capacity_bytes,
              labels);
    add_gauge(writer, "node_used_bytes", "Space that a storage node has allocated to fragments.",
              node.used_bytes, labels);
  }
}

void add_histogram(MetricWriter& writer, const Metric& metric, const DurationTotals& totals,
                   const std::string& labels) {
  const auto convert_to_seconds = [](Duration duration) { return duration / 1.0s; };
  uint64_t count = 0;
  for (size_t index = 0; index < totals.bucket_counts.size(); ++index) {
    count += totals.bucket_counts[index];
    const std::optional<Duration> bound = DurationHistogram::get_bucket_bound(index);
    const std::string bound_text = bound ? fmt::to_string(convert_to_seconds(*bound)) : "+Inf";
    writer.add_sample(metric, labels + "," + format_label("le", bound_text), count, "_bucket");
  }
  writer.add_sample(metric, labels, convert_to_seconds(totals.sum), "_sum");
  writer.add_sample(metric, labels, count, "_count");
}

void add_request_metrics(MetricWriter& writer, const RequestTotals& totals,
                         const std::string& labels) {
  add_histogram(writer,
                {"nbd_request_duration_seconds", "histogram",
                 "Time that a gateway took to complete an NBD request."},
                totals.durations, labels);
  writer.add_sample({"nbd_bytes_total", "counter", "Bytes of successful NBD requests."}, labels,
                    totals.byte_count);
  writer.add_sample({"nbd_errors_total", "counter", "NBD requests that failed."}, labels,
                    totals.error_count);
}

Task<> collect_node_metrics(management::StatisticsClient& client, const NodeInfo& node,
                            bool is_membership_current, MetricWriter& writer) {
  const std::string labels = format_label("node", node.name) + "," +
                             format_label("role", management::format_node_role(node.role));
  if (is_membership_current) {
    add_node_metrics(writer, node, labels + "," + format_label("rack", node.rack));
  }
  Result<CounterValues> counters = co_await client.fetch_counters(node);
  add_gauge(writer, "node_scraped", "Whether the node returned its counters.", counters.has_value(),
            labels);
  if (!counters) {
    co_return;
  }
  for (const std::string operation : kNbdOperations) {
    const RequestTotals totals = RequestCounters::extract_totals("nbd_" + operation, *counters);
    if (node.role == NodeRole::kGateway) {
      add_request_metrics(writer, totals, labels + "," + format_label("operation", operation));
    }
  }
  for (const auto& [stage, totals] : StageHistogram::extract_stages(*counters)) {
    add_histogram(writer, {"stage_duration_seconds", "histogram", "Duration of a stage."}, totals,
                  labels + "," + format_label("stage", stage));
  }
  for (const auto& [name, value] : *counters) {
    if (name.ends_with(kGaugeSuffix)) {
      add_gauge(writer, name.substr(0, name.size() - kGaugeSuffix.size()), "Reported by the node.",
                value, labels);
    } else {
      writer.add_sample({name + "_total", "counter", "Counted since the start of the process."},
                        labels, value);
    }
  }
}

}  // namespace

Task<Result<std::string>> collect_metrics(management::Context context,
                                          std::optional<std::string> role) {
  const auto is_selected = [&](NodeRole candidate) {
    return !role || *role == management::format_node_role(candidate);
  };
  if (std::ranges::none_of(management::kAllRoles, is_selected)) {
    co_return make_error(ErrorCode::kInvalidArgument,
                         "role is {:?}, expected storage, metadata, gateway or worker", *role);
  }
  const ClusterStatus status = co_await management::get_status(context);
  MetricWriter writer;
  add_cluster_metrics(writer, status);
  if (status.backups) {
    add_backup_metrics(writer, *status.backups, is_selected(NodeRole::kWorker));
  }
  const bool is_membership_current = !status.nodes.empty();
  std::vector<NodeInfo> nodes = status.nodes;
  if (context.last_nodes != nullptr && is_membership_current) {
    *context.last_nodes = nodes;
  } else if (context.last_nodes != nullptr) {
    nodes = *context.last_nodes;
    for (NodeInfo& node : nodes) {
      node.is_up = true;  // It may have started since.
    }
    context.query_timeout = kOutageQueryTimeout;
  }
  management::StatisticsClient client(context);
  TaskScope tasks;
  for (const NodeInfo& node : nodes) {
    if (is_selected(node.role) && node.state != management::NodeState::kRetired) {
      tasks.spawn(collect_node_metrics(client, node, is_membership_current, writer));
    }
  }
  const Instant deadline =
      is_membership_current ? Instant::max() : get_time() + kOutageScrapeTimeout;
  while (!tasks.empty() && get_time() < deadline) {
    co_await tasks.wait_for_next(deadline);
  }
  co_return writer.get_text();
}

}  // namespace caldera::api
