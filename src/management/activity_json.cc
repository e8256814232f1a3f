#include "management/activity_json.h"

namespace caldera::management {
namespace {

Json make_requests_json(const Load::Requests& requests) {
  return {{"per_second", requests.per_second},
          {"bytes_per_second", requests.bytes_per_second},
          {"mean_ms", requests.mean_duration / 1.0ms},
          {"stalled_seconds", requests.stall_duration / 1.0s}};
}

Json make_load_json(const Load& load) {
  return {{"reads", make_requests_json(load.reads)},
          {"writes", make_requests_json(load.writes)},
          {"discards", make_requests_json(load.discards)}};
}

Json make_totals_json(const GatewayTotals::Requests& totals) {
  return {{"count", totals.count}, {"sum_ms", totals.duration_sum / 1.0ms}};
}

Json make_latency_json(const StageLatency& latency) {
  return {{"per_second", latency.per_second},
          {"mean_ms", latency.mean / 1.0ms},
          {"p99_ms", latency.p99 / 1.0ms}};
}

}  // namespace

Json make_activity_json(const ActivityReport& report) {
  Json document = {{"total", to_json_or_null(report.total.transform(make_load_json))},
                   {"gateways", Json::array()},
                   {"errors_per_second", report.errors_per_second},
                   {"stalled_volumes", report.stalled_volumes},
                   {"volumes", Json::array()},
                   {"nodes", Json::array()},
                   {"unresponsive_nodes", report.unresponsive_nodes},
                   {"stages", Json::array()},
                   {"write_amplification", to_json_or_null(report.write_amplification)}};
  for (const auto& [name, totals] : report.gateways) {
    document["gateways"].push_back({{"name", name},
                                    {"reads", make_totals_json(totals.reads)},
                                    {"writes", make_totals_json(totals.writes)},
                                    {"discards", make_totals_json(totals.discards)}});
  }
  for (const VolumeLoad& volume : report.volumes) {
    Json row = {{"name", volume.name}, {"gateway", volume.gateway}};
    row.update(make_load_json(volume));
    document["volumes"].push_back(std::move(row));
  }
  for (const auto& [node, reads, writes] : report.nodes) {
    document["nodes"].push_back({{"name", node.name},
                                 {"rack", node.rack},
                                 {"reads", make_latency_json(reads)},
                                 {"writes", make_latency_json(writes)}});
  }
  for (const auto& [key, latency] : report.stages) {
    Json stage = {{"role", format_node_role(key.first)}, {"stage", key.second}};
    stage.update(make_latency_json(latency));
    document["stages"].push_back(std::move(stage));
  }
  return document;
}

}  // namespace caldera::management
