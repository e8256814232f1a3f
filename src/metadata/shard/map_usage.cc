#include "metadata/shard/map_usage.h"

#include <algorithm>
#include <span>

namespace caldera {
namespace {

// A flattening is not a holder: it shows its version to nobody.
std::vector<VersionUsage> list_held_versions(const MapState& map) {
  std::vector<VersionUsage> versions;
  versions.reserve(map.retained_versions.size() + 1);
  for (const auto& [version, retention_count] : map.retained_versions) {
    const bool is_flattened = map.flattening && map.flattening->version == version;
    if (const uint32_t count = retention_count - (is_flattened ? 1 : 0); count != 0) {
      versions.push_back({version, count});
    }
  }
  if (map.is_writable) {
    if (versions.empty() || versions.back().version != map.version) {
      versions.push_back({map.version});
    }
    ++versions.back().holder_count;
  }
  return versions;
}

uint64_t get_older_version(std::span<const VersionUsage> versions, size_t index, size_t distance) {
  return index < distance ? 0 : versions[index - distance].version.value;
}

// Returns the newest measurement of a version in (`previous_version`, `version`], or null.
const proto::Measurement* find_measurement(const MapState& map, uint64_t previous_version,
                                           Version version) {
  const auto end = map.measurements.upper_bound(version);
  return end == map.measurements.begin() || std::prev(end)->first.value <= previous_version
             ? nullptr
             : &std::prev(end)->second;
}

// Returns the blocks of `measured` that were written after `previous_version`, including those of
// the versions that were deleted since the measurement. If several were, and they are not the
// oldest, it is an upper bound.
uint64_t count_written_blocks(const MapState& map, const proto::Measurement& measured,
                              uint64_t previous_version) {
  // A flattening may have copied the inherited blocks since.
  if (previous_version == 0 && !map.parent) {
    return measured.allocated_block_count();
  }
  if (measured.previous_version() <= previous_version) {
    return measured.written_block_count();
  }
  const uint64_t own_block_count =
      measured.allocated_block_count() -
      std::min(measured.allocated_block_count(), measured.inherited_block_count());
  if (previous_version == 0) {
    return own_block_count;
  }
  uint64_t block_count = measured.written_block_count() + measured.kept_block_count();
  for (auto older = map.measurements.upper_bound(Version(previous_version));
       older != map.measurements.end() && older->first.value <= measured.second_previous_version();
       ++older) {
    block_count += older->second.written_block_count();
  }
  return std::min(block_count, own_block_count);
}

}  // namespace

bool has_current_parent(const MapState& map, const proto::Measurement& measured) {
  return measured.has_parent() == map.parent.has_value() &&
         (!measured.has_parent_reference() ||
          from_proto(measured.parent_reference()) == map.parent);
}

std::vector<VersionUsage> list_version_usage(const MapState& map) {
  std::vector<VersionUsage> versions = list_held_versions(map);
  for (size_t index = 0; index < versions.size(); ++index) {
    VersionUsage& usage = versions[index];
    const uint64_t previous_version = get_older_version(versions, index, 1);
    usage.measurement = find_measurement(map, previous_version, usage.version);
    if (usage.measurement == nullptr) {
      usage.is_current = usage.version == Version();
      usage.allocated_block_count = index == 0 ? 0 : versions[index - 1].allocated_block_count;
      continue;
    }
    const proto::Measurement& measured = *usage.measurement;
    const bool has_same_predecessors =
        measured.previous_version() == previous_version &&
        measured.second_previous_version() == get_older_version(versions, index, 2) &&
        has_current_parent(map, measured);
    usage.is_current = has_same_predecessors && measured.version() == usage.version.value &&
                       !measured.may_include_later_writes();
    usage.allocated_block_count = measured.allocated_block_count();
    usage.written_block_count = count_written_blocks(map, measured, previous_version);
    if (index > 0 && has_same_predecessors) {
      VersionUsage& previous = versions[index - 1];
      previous.unique_block_count =
          previous.written_block_count -
          std::min(previous.written_block_count, measured.kept_block_count());
    }
  }
  if (!versions.empty()) {
    versions.back().unique_block_count = versions.back().written_block_count;
  }
  return versions;
}

std::optional<uint64_t> find_copied_block_count(const MapState& map,
                                                const std::optional<MapReference>& base) {
  const std::vector<VersionUsage> versions = list_version_usage(map);
  return versions.empty() ? std::nullopt : find_copied_block_count(versions.front(), base);
}

std::optional<uint64_t> find_copied_block_count(const VersionUsage& usage,
                                                const std::optional<MapReference>& base) {
  if (usage.measurement == nullptr) {
    return std::nullopt;
  }
  const proto::Measurement& measured = *usage.measurement;
  if (!base) {
    return measured.inherited_block_count();
  }
  return measured.has_base_difference_block_count() && from_proto(measured.base()) == *base
             ? std::optional(measured.base_difference_block_count())
             : std::nullopt;
}

std::optional<uint64_t> find_hidden_kept_block_count(const VersionUsage& usage,
                                                     Version base_version,
                                                     Version previous_version) {
  const proto::Measurement* const measured = usage.measurement;
  if (measured == nullptr || !measured->has_hidden_kept_block_count() ||
      measured->hidden_base_version() != base_version.value ||
      measured->previous_version() != previous_version.value) {
    return std::nullopt;
  }
  return measured->hidden_kept_block_count();
}

proto::MeasureJob make_measure_job(const MapState& map, size_t max_measurement_count,
                                   const MeasurementScope& scope) {
  proto::MeasureJob job;
  job.set_map(map.id.value);
  job.set_map_block_count(map.block_count);
  job.set_counts_lost_blocks(scope.counts_lost_blocks);
  const std::vector<VersionUsage> versions = list_version_usage(map);
  for (size_t index = 0, hidden_count = 0; index < versions.size(); ++index) {
    const bool is_hidden = scope.hidden_versions.contains(versions[index].version);
    const bool follows_hidden_versions = !is_hidden && hidden_count > 1;
    const Version base_version(get_older_version(versions, index, hidden_count + 1));
    const bool needs_base = index == 0 || (!is_hidden && index == hidden_count);
    hidden_count = is_hidden ? hidden_count + 1 : 0;
    const bool is_missing =
        !versions[index].is_current ||
        (needs_base && scope.base && !find_copied_block_count(versions[index], scope.base)) ||
        (follows_hidden_versions &&
         !find_hidden_kept_block_count(versions[index], base_version, versions[index - 1].version));
    if ((scope.counts_lost_blocks && (is_hidden || index == 0)) ||
        (is_missing && std::cmp_less(job.measurements_size(), max_measurement_count))) {
      proto::Measurement& missing = *job.add_measurements();
      if (needs_base && scope.base) {
        *missing.mutable_base() = to_proto(*scope.base);
      }
      if (follows_hidden_versions) {
        missing.set_hidden_base_version(base_version.value);
      }
      missing.set_version(versions[index].version.value);
      missing.set_previous_version(get_older_version(versions, index, 1));
      missing.set_second_previous_version(get_older_version(versions, index, 2));
      missing.set_has_parent(map.parent.has_value());
      if (map.parent && map.pin_owner == VolumeId()) {
        *missing.mutable_parent_reference() = to_proto(*map.parent);
      }
      missing.set_may_include_later_writes(
          !map.retained_versions.contains(versions[index].version));
    }
  }
  return job;
}

void add_measurements(MapState& map, const proto::RecordUsageRequest& request) {
  for (const proto::Measurement& measurement : request.measurements()) {
    proto::Measurement& added = map.measurements[Version(measurement.version())] = measurement;
    if (measurement.version() == map.version.value) {
      added.set_may_include_later_writes(false);
    }
  }
  decltype(map.measurements) needed;
  for (const VersionUsage& usage : list_version_usage(map)) {
    if (usage.measurement != nullptr) {
      needed.emplace(Version(usage.measurement->version()), *usage.measurement);
    }
  }
  map.measurements = std::move(needed);
}

}  // namespace caldera
