// The leader's check of an edit that may have been delayed since its sender verified its fragments.
#pragma once

#include <span>
#include <string_view>

#include "protocol/cluster_client.h"
#include "protocol/new_fragments.h"

namespace caldera {

// Fails with kBusy if some of `chunks` are on nodes that are down in the view of `cluster`, unless
// `verified_down_nodes` lists exactly those. Error::detail is that list. The view alone must not
// reject an edit, because a node without heartbeats may still serve its peers.
Status check_down_nodes(const ClusterClient& cluster, std::span<const NewFragments> chunks,
                        std::string_view verified_down_nodes);

// Applies check_down_nodes() to `request`, and clears the field that the log does not store.
template <typename Request>
Status admit_edit(const ClusterClient& cluster, Request& request) {
  // A gateway of release 0.2.0 assumes that a failed destage is never applied.
  if (std::same_as<Request, proto::DestageRequest> && !request.has_verified_down_nodes()) {
    return {};
  }
  RETURN_IF_ERROR(
      check_down_nodes(cluster, list_new_fragments(request), request.verified_down_nodes()));
  request.clear_verified_down_nodes();
  return {};
}

}  // namespace caldera
