#pragma once

#include "base/format_version.h"
#include "protocol/cluster_management.pb.h"

namespace caldera {

// Fails with kConflict if a node of `membership` is down or does not support `version`, and with
// kBusy while a node that is presumed up has not reported its version. Replaced nodes are
// ignored, for which `membership` must have its groups.
Status check_nodes_support_format(const proto::Membership& membership, FormatVersion version);

}  // namespace caldera
