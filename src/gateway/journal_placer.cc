#include "gateway/journal_placer.h"

#include <algorithm>

namespace caldera {
namespace {

// A placement is replaced after it has filled this part of its smallest node's free space, within
// bounds, so that nodes fill evenly.
constexpr uint64_t kPlacementSpaceDivisor = 32;
constexpr uint64_t kMinPlacementBudget = 64 * kKiB;
constexpr uint64_t kMaxPlacementBudget = 1 * kGiB;
constexpr Duration kSuspectPlacementLifetime = 1s;

}  // namespace

Result<std::shared_ptr<const Placement>> JournalPlacer::place_batch(uint32_t block_count) {
  RETURN_IF_ERROR(update_placement());
  placement_budget_bytes_ -= int64_t{block_count} * kCellSize;
  return placement_;
}

Task<Result<std::shared_ptr<const Placement>>> JournalPlacer::place_retry(uint32_t block_count) {
  const Status status = update_placement();
  if (!status && !has_error(status, ErrorCode::kNoSpace)) {
    co_return std::unexpected(status.error());
  }
  if (!status || io_.nodes.has_unresponsive_node(*placement_)) {
    CO_ASSIGN_OR_RETURN(const Placement placement,
                        co_await io_.nodes.choose_responsive_placement(proto::SPACE_CLASS_USER));
    set_placement(placement);
  }
  co_return place_batch(block_count);
}

void JournalPlacer::record_failure(const Placement& placement, NodeId node) {
  failed_nodes_.push_back(node);
  if (placement_.get() == &placement) {
    placement_ = nullptr;
  }
}

bool JournalPlacer::try_avoid_nodes(std::span<const NodeId> late_nodes, bool requires_health) {
  const auto placement = io_.nodes.choose_placement(proto::SPACE_CLASS_USER, late_nodes);
  if (!placement || (requires_health && !is_healthy_placement(*placement))) {
    return false;
  }
  for (const NodeId node : late_nodes) {
    io_.nodes.record_failure(node);
  }
  if (!placement_ || std::ranges::find_first_of(*placement_, late_nodes) != placement_->end()) {
    set_placement(*placement);
  }
  return true;
}

bool JournalPlacer::is_healthy_placement(const Placement& placement) const {
  const auto is_suspect = [&](NodeId node) { return io_.nodes.is_suspect(node); };
  return std::ranges::none_of(placement, is_suspect) && io_.nodes.is_well_spread(placement);
}

void JournalPlacer::review_after_view_change() {
  if (!placement_ || std::exchange(reviewed_view_count_, io_.cluster.get_view_count()) ==
                         io_.cluster.get_view_count()) {
    return;
  }
  const auto is_removed = [&](NodeId node) {
    return io_.cluster.find_storage_node(node) == nullptr;
  };
  if (std::ranges::any_of(*placement_, is_removed)) {
    placement_ = nullptr;
    return;
  }
  // Its nodes may have restarted on other disks since it was chosen.
  if (io_.nodes.depends_on_provisional_nodes(*placement_)) {
    const auto placement = io_.nodes.choose_placement(proto::SPACE_CLASS_USER);
    if (placement && !io_.nodes.has_unresponsive_node(*placement) &&
        !io_.nodes.depends_on_provisional_nodes(*placement)) {
      set_placement(*placement);
    }
  }
  // A placement that was chosen while a rack was down or late must not outlast that fault.
  if (io_.nodes.is_well_spread(*placement_)) {
    return;
  }
  const auto placement = io_.nodes.choose_placement(proto::SPACE_CLASS_USER);
  if (placement && is_healthy_placement(*placement)) {
    set_placement(*placement);
  }
}

Status JournalPlacer::update_placement() {
  review_after_view_change();
  const auto accepts_writes = [&](NodeId node) { return io_.nodes.accepts_writes(node); };
  // If no placement is free of suspects, the current one is kept for a while.
  if (placement_ && placement_budget_bytes_ > 0 && !io_.nodes.has_full_node(*placement_) &&
      (std::ranges::all_of(*placement_, accepts_writes) || get_time() < placement_review_time_)) {
    return {};
  }
  // If a suspect is needed, one that was only late is better than one whose append has just failed.
  std::erase_if(failed_nodes_, accepts_writes);
  auto placement =
      io_.nodes.choose_placement(proto::SPACE_CLASS_USER, std::exchange(failed_nodes_, {}));
  const auto is_up = [&](NodeId node) { return io_.cluster.find_storage_node(node)->info.is_up(); };
  if (!placement || !std::ranges::all_of(*placement, is_up)) {
    ASSIGN_OR_RETURN(placement, io_.nodes.choose_placement(proto::SPACE_CLASS_USER));
  }
  set_placement(*placement);
  return {};
}

void JournalPlacer::set_placement(const Placement& placement) {
  placement_ = std::make_shared<const Placement>(placement);
  uint64_t budget = kMaxPlacementBudget;
  bool has_suspect = false;
  for (const NodeId node : placement) {
    const proto::NodeSpace& space = io_.cluster.find_storage_node(node)->info.space();
    budget = std::min(budget, space.user_available_bytes() / kPlacementSpaceDivisor);
    has_suspect |= !io_.nodes.accepts_writes(node);
  }
  placement_budget_bytes_ = static_cast<int64_t>(std::max(budget, kMinPlacementBudget));
  placement_review_time_ =
      get_time() + (has_suspect ? kSuspectPlacementLifetime : Duration::zero());
}

}  // namespace caldera
