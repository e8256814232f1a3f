// Derives the usage of one map from its recorded measurements. See journal/usage-accounting.md.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "metadata/shard/map_state.h"

namespace caldera {

// A version that a volume, a snapshot or a child map shows. Unless `is_current`, the counts are
// those of an earlier state.
struct VersionUsage {
  Version version;
  uint32_t holder_count = 0;
  bool is_current = false;
  const proto::Measurement* measurement =
      nullptr;  // Null if the counts are the previous version's.
  uint64_t allocated_block_count = 0;
  uint64_t written_block_count = 0;  // Those that no older version and no ancestor shows.
  uint64_t unique_block_count = 0;   // The written ones that no newer version shows either.
};

// What HiddenVersionReclaimer needs to know of a map besides its usage.
struct MeasurementScope {
  std::set<Version> hidden_versions;
  // Applies to the hidden versions and the oldest one. Each job counts again, because a loss
  // changes no version.
  bool counts_lost_blocks = false;
  // That of a partial flattening, for the oldest version and the oldest one that is not hidden.
  std::optional<MapReference> base;
};

using MeasurementScopes = std::map<MapId, MeasurementScope>;

// Oldest first. The result is valid until `map` changes.
std::vector<VersionUsage> list_version_usage(const MapState& map);

// Returns an upper bound for the blocks that flattening `map` onto `base` copies, if one is known.
// The oldest version inherits the most, and a later write only reduces that.
std::optional<uint64_t> find_copied_block_count(const MapState& map,
                                                const std::optional<MapReference>& base);

// The same, once `usage` is the oldest version of its map.
std::optional<uint64_t> find_copied_block_count(const VersionUsage& usage,
                                                const std::optional<MapReference>& base);

// Returns an upper bound for the blocks of `usage` that were written after `base_version`, and up
// to `previous_version`, if that interval was measured.
std::optional<uint64_t> find_hidden_kept_block_count(const VersionUsage& usage,
                                                     Version base_version,
                                                     Version previous_version);

// The job has no measurements if all versions are current, and `scope` needs none.
proto::MeasureJob make_measure_job(const MapState& map, size_t max_measurement_count,
                                   const MeasurementScope& scope = {});

// Also removes the measurements that no version uses any more.
void add_measurements(MapState& map, const proto::RecordUsageRequest& request);

// Returns false if a flattening of `map` has ended since the measurement.
bool has_current_parent(const MapState& map, const proto::Measurement& measured);

}  // namespace caldera
