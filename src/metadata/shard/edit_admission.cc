#include "metadata/shard/edit_admission.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <set>

#include "chunk/fragment_mask.h"
#include "protocol/edit_token.h"

namespace caldera {
namespace {

constexpr int64_t kMinTokenLifetimeMs = 1000;
constexpr int64_t kMaxTokenLifetimeMs = 64'000;

}  // namespace

std::string format_down_nodes(const ClusterClient& cluster, std::span<const NewFragments> chunks) {
  std::set<NodeId> down_nodes;
  for (const auto& [chunk, fragments, message] : chunks) {
    for (const uint32_t index : list_fragments(fragments)) {
      if (const StorageNode* const node = cluster.find_storage_node(chunk.placement[index]);
          node != nullptr && !node->info.is_up()) {
        down_nodes.insert(chunk.placement[index]);
      }
    }
  }
  return fmt::format("{}", fmt::join(down_nodes, ","));
}

Status check_edit_token(const std::string& text, uint64_t term, const std::string& down_nodes) {
  EditToken next{term, get_time().time_since_epoch() / 1ms, kMinTokenLifetimeMs, down_nodes};
  if (const std::optional<EditToken> token = parse_edit_token(text);
      token && token->term == term && token->down_nodes == down_nodes) {
    const int64_t lifetime_ms =
        std::clamp(token->lifetime_ms, kMinTokenLifetimeMs, kMaxTokenLifetimeMs);
    if (next.issue_time_ms - lifetime_ms <= token->issue_time_ms) {
      return {};
    }
    // Otherwise a sender with a slow link or slow disks would never succeed.
    next.lifetime_ms = std::min(2 * lifetime_ms, kMaxTokenLifetimeMs);
  }
  return std::unexpected(Error{
      ErrorCode::kBusy, fmt::format("the edit has no current token: down_nodes=[{}]", down_nodes),
      format_edit_token(next)});
}

}  // namespace caldera
