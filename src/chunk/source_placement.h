// Places the fragments that a repair adds to its source. See "Retained sources" in
// docs/architecture.md.
#pragma once

#include <optional>
#include <span>

#include "chunk/node_selector.h"

namespace caldera {

// Whether `left` and `right` are disks of one storage node, of which only one runs at a time.
bool has_same_name(const ClusterClient& cluster, NodeId left, NodeId right);

// Whether no disk would supply fragment `index` of `source` if `destination`, on which it has been
// rebuilt, were exchanged for its previous disk.
bool needs_source_fragment(const ClusterClient& cluster, const Chunk& source, uint32_t index,
                           NodeId destination);

// Returns a confirmed disk with space. Its host has the fewest fragments of `source`, but may have
// some.
std::optional<NodeId> choose_source_node(const ClusterClient& cluster, const NodeSelector& nodes,
                                         const Chunk& source, std::span<const NodeId> excluded);

}  // namespace caldera
