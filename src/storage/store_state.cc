#include "storage/store_state.h"

namespace caldera::storage {

StoreState::StoreState(std::unique_ptr<wal::Log> opened_log, const StoreOptions& store_options)
    : options(store_options),
      log(std::move(opened_log)),
      index(log->get_zones().get_zone_size()),
      pacer(options.background_window_bytes, options.contended_window_bytes) {}

SpaceState StoreState::get_space_state() const {
  constexpr uint64_t kManifestEntrySize = 64;  // A zone or a part with up to three extents.
  const uint64_t checkpoint_size = get_checkpoint_size(index);
  // Chunks and segments share no part. Each part has padding and a parity page.
  const uint64_t part_count = divide_round_up(checkpoint_size, options.checkpoint_part_size) + 1;
  const wal::ZoneTable& zones = log->get_zones();
  return {.capacity_bytes = log->get_space().get_disk().get_size(),
          .free_bytes = log->get_space().get_allocator().get_free_bytes(),
          .zone_size = zones.get_zone_size(),
          .open_zone_bytes =
              subtract_saturating(zones.get_end(), log->get_end() + zones.get_zone_size()),
          .checkpoint_size = checkpoint_size + 2 * part_count * wal::kPageSize,
          .manifest_size = kManifestEntrySize * (zones.get_allocations().size() + part_count) +
                           2 * wal::kPageSize,
          .written_checkpoint_bytes = written_checkpoint_bytes};
}

Status StoreState::log_extents(std::span<const AppendExtent> extents, ByteSpan data,
                               Duration max_delay) {
  encode_append_prefix(extents, log->get_format_version(), append_prefix);
  ASSIGN_OR_RETURN(const wal::LogPosition position,
                   log->append({{to_bytes(append_prefix)}}, data, max_delay));
  apply_extents(index, extents, position + append_prefix.size());
  return {};
}

std::string StoreState::encode_scrub_progress() const {
  return scrub_progress && log->get_format_version() >= kFormatVersion2
             ? encode_scrub_record(*scrub_progress)
             : "";
}

}  // namespace caldera::storage
