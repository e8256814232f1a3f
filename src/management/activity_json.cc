#include "management/activity_json.h"

namespace caldera::management {
namespace {

Json make_requests_json(const VolumeLoad::Requests& requests) {
  return {{"per_second", requests.per_second},
          {"bytes_per_second", requests.bytes_per_second},
          {"mean_ms", requests.mean_duration / 1.0ms}};
}

Json make_latency_json(const StageLatency& latency) {
  return {{"per_second", latency.per_second},
          {"mean_ms", latency.mean / 1.0ms},
          {"p99_ms", latency.p99 / 1.0ms}};
}

}  // namespace

Json make_activity_json(const ActivityReport& report) {
  Json document = {{"volumes", Json::array()},
                   {"nodes", Json::array()},
                   {"unresponsive_nodes", report.unresponsive_nodes},
                   {"stages", Json::array()},
                   {"write_amplification", to_json_or_null(report.write_amplification)}};
  for (const VolumeLoad& volume : report.volumes) {
    document["volumes"].push_back({{"name", volume.name},
                                   {"gateway", volume.gateway},
                                   {"reads", make_requests_json(volume.reads)},
                                   {"writes", make_requests_json(volume.writes)}});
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
