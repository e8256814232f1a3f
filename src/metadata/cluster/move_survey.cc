#include "metadata/cluster/move_survey.h"

#include <algorithm>
#include <optional>
#include <set>
#include <tuple>
#include <utility>

#include "metadata/recovery/recovery_methods.h"
#include "metadata/shard/move_records.h"
#include "protocol/trash_name.h"
#include "protocol/volume_methods.h"
#include "protocol/volume_move.h"

namespace caldera {
namespace {

using Move = proto::ListMovesResponse::Move;

constexpr Duration kCallTimeout = 3s;
constexpr size_t kMaxNamePrefixLength = 96;

struct ShardListing {
  const Move* find_move(VolumeId key) const {
    return moves.contains(key) ? &moves.at(key) : nullptr;
  }

  uint64_t get_move_operation(VolumeId key) const {
    return moves.contains(key) ? moves.at(key).operation() : 0;
  }

  uint64_t min_import_operation = 0;
  std::map<VolumeId, std::string> volume_names;
  std::map<VolumeId, Move> moves;
  std::map<AttachmentId, VolumeId> redirects;
};

class MoveSurveyor {
 public:
  explicit MoveSurveyor(ClusterClient& cluster) : cluster_(cluster) {}

  Task<Result<MoveSurvey>> survey_shards(uint32_t shard_count) {
    for (ShardId shard(1); shard.value <= shard_count; shard = shard + 1) {
      CO_RETURN_IF_ERROR(co_await load_moves(shard, /*lists_redirects=*/false));
    }
    if (std::ranges::all_of(shards_,
                            [](const auto& entry) { return entry.second.moves.empty(); })) {
      co_return survey_;
    }
    for (ShardId shard(1); shard.value <= shard_count; shard = shard + 1) {
      CO_RETURN_IF_ERROR(co_await load_moves(shard, /*lists_redirects=*/true));
      CO_RETURN_IF_ERROR(co_await load_volumes(shard));
    }
    select_renumbered_copies();
    for (const auto& [shard, listing] : shards_) {
      for (const auto& [volume, move] : listing.moves) {
        for (const uint64_t attachment : move.attachments()) {
          check_uris(AttachmentId(attachment), move);
        }
      }
    }
    co_return survey_;
  }

 private:
  template <typename Request, typename Response, typename Function>
  Task<Status> load_pages(ShardId shard, rpc::Method<Request, Response> method, Request request,
                          Function add_page) {
    do {
      CO_ASSIGN_OR_RETURN(const Response page,
                          co_await cluster_.call_shard(shard, method, request,
                                                       {.deadline = get_time() + kCallTimeout}));
      add_page(shards_[shard], page);
      request.set_start_after(page.next_start_after());
    } while (request.start_after() != 0);
    co_return Status();
  }

  Task<Status> load_moves(ShardId shard, bool lists_redirects) {
    proto::ListMovesRequest request;
    request.set_lists_redirects(lists_redirects);
    return load_pages(
        shard, methods::kListMoves, request,
        [this](ShardListing& listing, const proto::ListMovesResponse& page) {
          survey_.format_version = std::max(survey_.format_version, page.format_version());
          listing.min_import_operation = page.min_import_operation();
          for (const Move& move : page.moves()) {
            listing.moves[VolumeId(move.key())] = move;
          }
          for (const auto& redirect : page.redirects()) {
            listing.redirects[AttachmentId(redirect.attachment())] = VolumeId(redirect.volume());
          }
        });
  }

  Task<Status> load_volumes(ShardId shard) {
    return load_pages(shard, methods::kListVolumes, {},
                      [](ShardListing& listing, const proto::ListVolumesResponse& page) {
                        for (const proto::VolumeInfo& volume : page.volumes()) {
                          listing.volume_names[VolumeId(volume.volume())] = volume.name();
                        }
                      });
  }

  // An export without data of its own that an earlier recovery has left out stays so.
  std::optional<VolumeCopy> find_lost_import(ShardId source, const Move& move) const {
    const auto destination = shards_.find(ShardId(move.destination()));
    if (!move.has_exported() || destination == shards_.end() ||
        destination->second.get_move_operation(VolumeId(move.exported().volume())) >=
            move.operation()) {
      return std::nullopt;
    }
    const bool is_fenced = move.operation() < destination->second.min_import_operation;
    if (is_fenced && !move.exported().has_data_pin()) {
      return std::nullopt;
    }
    return VolumeCopy{.shard = source,
                      .key = VolumeId(move.key()),
                      .move_operation = move.operation(),
                      .name = move.exported().name(),
                      .is_export = true,
                      .is_fenced = is_fenced};
  }

  std::vector<VolumeCopy> list_copies() const {
    std::vector<VolumeCopy> copies;
    for (const auto& [shard, listing] : shards_) {
      for (const auto& [volume, name] : listing.volume_names) {
        copies.push_back({shard, volume, listing.get_move_operation(volume), name});
      }
      for (const auto& [key, move] : listing.moves) {
        if (std::optional<VolumeCopy> copy = find_lost_import(shard, move)) {
          copies.push_back(std::move(*copy));
        }
      }
    }
    return copies;
  }

  // A fenced export does not replace a volume, which may have been in use since that recovery.
  void select_renumbered_copies() {
    std::vector<VolumeCopy> copies = list_copies();
    std::ranges::sort(copies, std::greater(), [](const VolumeCopy& copy) {
      return std::tuple(!copy.is_fenced, copy.move_operation, copy.shard, copy.key);
    });
    std::map<std::string, size_t> name_counts;
    for (const VolumeCopy& copy : copies) {
      ++name_counts[copy.name];
    }
    std::set<VolumeId> assigned_identifiers;
    for (VolumeCopy& copy : copies) {
      copy.keeps_identifier =
          !is_superseded_export(copy.key) && assigned_identifiers.insert(copy.key).second;
      copy.keeps_name = copy.keeps_identifier || name_counts.at(copy.name) == 1;
      if (!copy.keeps_identifier || copy.is_fenced) {
        survey_.renumbered_copies.push_back(std::move(copy));
      }
    }
  }

  // From format version 5, a URI may also name any shard that has had the attachment since its
  // first move. A recovery can lose all records of which shards those are.
  void check_uris(AttachmentId attachment, const Move& arrival) {
    const ExportName name = get_original_name({.attachment = attachment});
    check_redirects(name.shard, name.attachment, attachment, arrival);
    if (survey_.format_version >= kFormatVersion5 && is_qualified_identifier(attachment.value)) {
      for (const auto& [shard, listing] : shards_) {
        check_redirects(shard, attachment, attachment, arrival);
      }
    }
  }

  // Follows the redirects as a gateway does, from a URI with `shard` and `current` to the
  // destination of `arrival`, which has `attachment`.
  void check_redirects(ShardId shard, AttachmentId current, AttachmentId attachment,
                       const Move& arrival) {
    for (uint64_t operation = 0; shard.value != arrival.destination() || current != attachment;) {
      if (!shards_.contains(shard)) {
        return;
      }
      const ShardListing& listing = shards_.at(shard);
      const Move* const move = listing.redirects.contains(current)
                                   ? listing.find_move(listing.redirects.at(current))
                                   : nullptr;
      if (move == nullptr || move->operation() <= operation ||
          move->operation() > arrival.operation() ||
          (move->destination() == shard.value && shard.value != arrival.destination())) {
        proto::RestoreRedirectsRequest::Item& item = survey_.lost_redirects[shard].emplace_back();
        item.set_attachment(current.value);
        item.set_volume(arrival.key());
        item.set_destination(arrival.destination());
        item.set_move_operation(arrival.operation());
        return;
      }
      shard = ShardId(move->destination());
      current = attachment;
      operation = move->operation();
    }
  }

  ClusterClient& cluster_;
  std::map<ShardId, ShardListing> shards_;
  MoveSurvey survey_;
};

}  // namespace

FormatVersion MoveSurvey::get_required_format() const {
  return renumbered_copies.empty() && lost_redirects.empty()
             ? format_version
             : std::max(format_version, kFormatVersion5);
}

Task<Result<MoveSurvey>> survey_moves(ClusterClient& cluster, uint32_t shard_count) {
  MoveSurveyor surveyor(cluster);
  co_return co_await surveyor.survey_shards(shard_count);
}

std::string make_recovered_name(const std::string& name, VolumeId volume) {
  if (std::optional<TrashName> parsed = parse_trash_name(name)) {
    parsed->volume = make_recovered_name(parsed->volume, volume);
    return format_trash_name(*parsed);
  }
  std::string_view prefix = name;
  // Release 0.4.0 appended the suffix to a name in the trash, which then has no expiry time.
  if (is_trash_name(prefix)) {
    prefix.remove_prefix(kTrashPrefix.size());
    prefix = prefix.substr(0, prefix.find(':'));
  }
  return fmt::format("{}.recovered-{}", prefix.substr(0, kMaxNamePrefixLength), volume);
}

}  // namespace caldera
