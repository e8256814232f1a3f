// The leader's check of an edit that may have been delayed since its sender verified its fragments.
#pragma once

#include <span>
#include <string>

#include "protocol/cluster_client.h"
#include "protocol/new_fragments.h"

namespace caldera {

// Returns EditToken::down_nodes for `chunks`, from the view of `cluster`.
std::string format_down_nodes(const ClusterClient& cluster, std::span<const NewFragments> chunks);

// Fails with kBusy, and with a new EditToken in Error::detail, unless `text` is an unexpired token
// for `term` and `down_nodes`. A down node alone must not reject an edit, because a node without
// heartbeats may still serve its peers.
Status check_edit_token(const std::string& text, uint64_t term, const std::string& down_nodes);

// Applies check_edit_token() to `request`, and removes the token.
template <typename Request>
Status admit_edit(const ClusterClient& cluster, uint64_t term, Request& request) {
  const std::string down_nodes = format_down_nodes(cluster, list_new_fragments(request));
  // Release 0.2.0 sends no token, and its gateway assumes that a failed destage is never applied.
  if (!request.has_verified_down_nodes() &&
      (down_nodes.empty() || std::same_as<Request, proto::DestageRequest>)) {
    return {};
  }
  RETURN_IF_ERROR(check_edit_token(request.verified_down_nodes(), term, down_nodes));
  request.clear_verified_down_nodes();
  return {};
}

}  // namespace caldera
