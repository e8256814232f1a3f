// Derives the usage of one map from its recorded measurements. See journal/usage-accounting.md.
#pragma once

#include <optional>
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

// Oldest first. The result is valid until `map` changes.
std::vector<VersionUsage> list_version_usage(const MapState& map);

// Returns an upper bound for the blocks that flattening `map` copies, if one is known. The oldest
// version inherits the most, and a later write only reduces that.
std::optional<uint64_t> find_inherited_block_count(const MapState& map);

// The job has no measurements if all versions are current.
proto::MeasureJob make_measure_job(const MapState& map, size_t max_measurement_count);

// Also removes the measurements that no version uses any more.
void add_measurements(MapState& map, const proto::RecordUsageRequest& request);

}  // namespace caldera
