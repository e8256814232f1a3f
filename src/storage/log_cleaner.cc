#include "storage/log_cleaner.h"

#include <algorithm>

#include "base/counters.h"
#include "base/log.h"
#include "storage/checkpoint.h"

namespace caldera::storage {
namespace {

const Counter kRelocatedBytes("log_relocated_bytes");
const Counter kCheckpoints("log_checkpoints");

// Garbage in sparse zones, in zones: below the minimum it is always tolerated, and above the
// maximum never.
constexpr uint64_t kMinGarbageZones = 2;
constexpr uint64_t kMaxGarbageZones = 256;
// The minimum while clients can write. Destaging then empties most zones within seconds.
constexpr uint64_t kMinBusyGarbageZones = 4;

// A busy log may also hold as much garbage as live data, which will soon be garbage too, up to this
// multiple of the headroom.
constexpr uint64_t kGarbagePerHeadroomByte = 4;

constexpr uint64_t kMaxRelocatedZones = 4;  // Live bytes for each pass, in zones.

// Unless space is short, a checkpoint is written when it releases this many zones and this many
// times its own size, or when the replay would be kReplayFactor times as long.
constexpr uint64_t kReleasedZonesPerCheckpoint = 16;
constexpr uint64_t kReleasedBytesPerCheckpointByte = 8;
constexpr uint64_t kReplayFactor = 4;
// The multiple for a busy disk that is short of space, unless fewer bytes than that are available.
constexpr uint64_t kMinReleasedBytesPerCheckpointByte = 4;

constexpr size_t kExtentsPerYield = 65536;
// The cache misses of a segment's lookup take as long as a scan of this many extents.
constexpr size_t kExtentsPerSegmentLookup = 64;

uint64_t get_checkpoint_spacing(const SpaceState& space) {
  return std::max(kReleasedZonesPerCheckpoint * space.zone_size,
                  kReleasedBytesPerCheckpointByte * space.checkpoint_size);
}

// Returns the part of `available_bytes` that garbage can take before client writes are throttled.
uint64_t get_headroom(const SpaceState& space, uint64_t available_bytes) {
  return subtract_saturating(
      available_bytes,
      static_cast<uint64_t>(kLowFreeWatermark * static_cast<double>(space.capacity_bytes)));
}

bool touches_zones(const wal::ZoneTable& table, const LocatedExtent& located,
                   const HashSet<uint64_t>& zones) {
  const uint64_t last = table.get_zone_index(located.position + located.extent.length - 1);
  for (uint64_t index = table.get_zone_index(located.position); index <= last; ++index) {
    if (zones.contains(index)) {
      return true;
    }
  }
  return false;
}

}  // namespace

LogCleaner::LogCleaner(StoreState& state, CheckFunction check_fragment)
    : state_(state), check_fragment_(std::move(check_fragment)) {
  tasks_.spawn(run_cleaning_loop());
}

void LogCleaner::notify_change() {
  has_changes_ = true;
  changed_.notify_all();
}

void LogCleaner::notify_append() {
  const wal::LogPosition zones_end = state_.log->get_zones().get_end();
  if (std::exchange(notified_zones_end_, zones_end) != zones_end) {
    notify_change();
  }
}

void LogCleaner::request_checkpoint() {
  is_checkpoint_requested_ = true;
  unreadable_zones_.clear();
  notify_change();
}

Task<> LogCleaner::run_cleaning_loop() {
  for (;;) {
    while (!has_changes_) {
      co_await changed_.wait();
    }
    co_await sleep_for(state_.options.cleaning_interval);
    has_changes_ = false;
    const Status status = co_await clean_log();
    if (has_error(status, ErrorCode::kIo)) {
      state_.log->fail_log(status.error());
    } else if (!status) {
      log_warning("log cleaning failed", {{"error", status.error()}});
    }
  }
}

Task<Status> LogCleaner::clean_log() {
  LogUsage usage = measure_usage();
  Status relocation_status;
  if (should_relocate(usage)) {
    const uint64_t previous_garbage_bytes = usage.sparse_garbage_bytes;
    relocation_status = co_await relocate_zones(choose_zones(std::move(usage)));
    usage = measure_usage();
    has_changes_ |= usage.sparse_garbage_bytes < previous_garbage_bytes;
  }
  if (std::exchange(is_checkpoint_requested_, false) || state_.log->needs_checkpoint() ||
      should_checkpoint(usage)) {
    CO_RETURN_IF_ERROR(co_await write_checkpoint(state_));
    kCheckpoints.add();
    has_changes_ = true;
  }
  co_return relocation_status;
}

LogCleaner::LogUsage LogCleaner::measure_usage() const {
  const wal::ZoneTable& zones = state_.log->get_zones();
  const uint64_t zone_size = zones.get_zone_size();
  LogUsage usage;
  for (const auto& [index, allocation] : zones.get_allocations()) {
    if (index >= zones.get_zone_index(state_.log->get_end())) {
      break;
    }
    const uint64_t live_bytes = state_.index.get_live_bytes(index);
    usage.live_bytes += live_bytes;
    if (live_bytes == 0) {
      usage.empty_zone_bytes += zone_size;
    } else if (live_bytes < zone_size * 3 / 4 && !unreadable_zones_.contains(index)) {
      usage.sparse_garbage_bytes += zone_size - live_bytes;
      usage.sparse_zones.push_back({live_bytes, index});
    }
  }
  return usage;
}

bool LogCleaner::should_relocate(const LogUsage& usage) const {
  const SpaceState space = state_.get_space_state();
  const uint64_t spare_bytes =
      space.get_available_bytes(proto::SPACE_CLASS_USER) + usage.empty_zone_bytes;
  const bool is_busy = state_.pacer.is_contended() && spare_bytes >= space.zone_size;
  uint64_t tolerated_bytes = std::max(spare_bytes / 2, kMinGarbageZones * space.zone_size);
  if (is_busy) {
    tolerated_bytes = std::max(
        {tolerated_bytes, kMinBusyGarbageZones * space.zone_size,
         std::min(usage.live_bytes, kGarbagePerHeadroomByte * get_headroom(space, spare_bytes))});
  }
  return usage.sparse_garbage_bytes > std::min(tolerated_bytes, kMaxGarbageZones * space.zone_size);
}

bool LogCleaner::should_checkpoint(const LogUsage& usage) const {
  const SpaceState space = state_.get_space_state();
  const uint64_t spacing = get_checkpoint_spacing(space);
  const uint64_t available_bytes = space.get_available_bytes(proto::SPACE_CLASS_USER);
  // Empty zones do not count as available, so a node that is not busy keeps few of them.
  const uint64_t busy_bytes = std::max(
      {available_bytes / 4, get_headroom(space, available_bytes),
       std::min(available_bytes, kMinReleasedBytesPerCheckpointByte * space.checkpoint_size)});
  const uint64_t tolerated_bytes =
      std::min(spacing, state_.pacer.is_contended() ? busy_bytes : available_bytes / 16);
  const uint64_t replay_bytes =
      state_.log->get_durable_end() -
      std::min(state_.log->get_durable_end(), state_.log->get_checkpoint().replay_position);
  return usage.empty_zone_bytes > tolerated_bytes || replay_bytes > kReplayFactor * spacing;
}

// Returns the sparsest zones whose live bytes fit the budget of one pass.
HashSet<uint64_t> LogCleaner::choose_zones(LogUsage usage) const {
  const SpaceState space = state_.get_space_state();
  uint64_t budget = std::min(kMaxRelocatedZones * space.zone_size, space.get_relocation_budget());
  std::ranges::sort(usage.sparse_zones);
  HashSet<uint64_t> zones;
  for (const ZoneUsage& zone : usage.sparse_zones) {
    if (zone.live_bytes > budget) {
      break;
    }
    budget -= zone.live_bytes;
    zones.insert(zone.index);
  }
  return zones;
}

// Returns the extents in `zones`, in log order.
Task<std::vector<LocatedExtent>> LogCleaner::find_extents(HashSet<uint64_t> zones) const {
  const wal::ZoneTable& table = state_.log->get_zones();
  // Sparse zones are old, so one comparison excludes most extents.
  const wal::LogPosition end =
      zones.empty() ? 0 : (std::ranges::max(zones) + 1) * table.get_zone_size();
  std::vector<LocatedExtent> extents;
  for (std::optional<FragmentId> cursor;;) {
    size_t visited_count = 0;
    for (const auto& [id, segment] : state_.index.get_segments().list_after(cursor)) {
      for (size_t index = 0; index < segment.size(); ++index) {
        if (segment[index].position < end &&
            touches_zones(table, locate_extent(id, segment, index), zones)) {
          extents.push_back(locate_extent(id, segment, index));
        }
      }
      cursor = id;
      visited_count += kExtentsPerSegmentLookup + segment.size();
      if (visited_count >= kExtentsPerYield) {
        break;
      }
    }
    if (visited_count < kExtentsPerYield) {
      break;
    }
    co_await yield_to_loop();
  }
  std::ranges::sort(extents, {}, &LocatedExtent::position);
  co_return extents;
}

Task<Status> LogCleaner::relocate_zones(HashSet<uint64_t> zones) {
  const std::vector<LocatedExtent> extents = co_await find_extents(std::move(zones));
  const uint64_t group_limit =
      std::min(state_.options.max_transfer_size, state_.log->get_zones().get_zone_size());
  for (std::span remaining(extents); !remaining.empty();) {
    size_t count = 0;
    uint64_t size = 0;
    for (; count < remaining.size() && size < group_limit; ++count) {
      size += sizeof(AppendExtent) + remaining[count].extent.length;
    }
    if (size > state_.get_space_state().get_relocation_budget()) {
      break;
    }
    CO_RETURN_IF_ERROR(co_await relocate_extents(remaining.first(count)));
    remaining = remaining.subspan(count);
    // Paced copying takes seconds, during which destaging empties more zones than it does.
    if (should_checkpoint(measure_usage())) {
      break;
    }
  }
  co_return Status();
}

// The copy replaces the original, so it must not be the result of a wrong read.
Task<Status> LogCleaner::relocate_extents(std::span<const LocatedExtent> extents) {
  const Result<Buffer> data = co_await FragmentReader(state_).read_log_extents(
      extents, state_.pacer.get_cleaning_priority());
  if (!data || !verify_extents(extents, data->get_bytes())) {
    co_return co_await relocate_readable_extents(extents);
  }
  std::vector<AppendExtent> survivors;
  std::string surviving_data;
  surviving_data.reserve(data->size());
  ByteSpan remaining = data->get_bytes();
  for (const LocatedExtent& located : extents) {
    if (is_current(located)) {
      survivors.push_back(located.extent);
      surviving_data.append(to_string_view(remaining.first(located.extent.length)));
    }
    remaining = remaining.subspan(located.extent.length);
  }
  CALDERA_ASSERT(remaining.empty());
  // Other records may have taken the budget during the read.
  if (surviving_data.size() > state_.get_space_state().get_relocation_budget()) {
    co_return Status();
  }
  const uint64_t used_bytes = state_.index.get_used_bytes();
  CO_RETURN_IF_ERROR(
      state_.log_extents(survivors, to_bytes(surviving_data), state_.pacer.get_record_delay()));
  CALDERA_ASSERT(state_.index.get_used_bytes() == used_bytes);
  kRelocatedBytes.add(surviving_data.size());
  co_return co_await state_.log->wait_until_durable(state_.log->get_end());
}

// Bisects `extents`, which could not be read together. An unreadable or damaged extent stays in
// place, because its other sectors may be needed, and the error may be transient.
Task<Status> LogCleaner::relocate_readable_extents(std::span<const LocatedExtent> extents) {
  if (extents.size() > 1) {
    CO_RETURN_IF_ERROR(co_await relocate_extents(extents.first(extents.size() / 2)));
    co_return co_await relocate_extents(extents.subspan(extents.size() / 2));
  }
  const auto& [extent, position] = extents.front();
  if (is_current(extents.front())) {
    const wal::ZoneTable& zones = state_.log->get_zones();
    for (uint64_t index = zones.get_zone_index(position);
         index <= zones.get_zone_index(position + extent.length - 1); ++index) {
      unreadable_zones_.insert(index);
    }
    co_await check_fragment_(extent.fragment);
  }
  co_return Status();
}

bool LogCleaner::is_current(const LocatedExtent& located) const {
  const SegmentFragment* segment = state_.index.find_segment(located.extent.fragment);
  if (segment == nullptr) {
    return false;
  }
  const size_t index = find_extent_index(*segment, located.extent.offset);
  return index < segment->size() && (*segment)[index].position == located.position;
}

}  // namespace caldera::storage
