#pragma once

#include "protocol/cluster_client.h"

namespace caldera {

// Returns the cluster's format version once it exceeds `known_version`. A view may come from a
// cluster that has formed on blank disks, so a confirmed cluster group must report that version.
Task<FormatVersion> wait_for_confirmed_format(ClusterClient& cluster, FormatVersion known_version);

}  // namespace caldera
