#pragma once

#include "base/format_version.h"
#include "protocol/cluster_management.pb.h"

namespace caldera {

enum class DownNodePolicy : uint8_t { kReject, kIgnore };

// Fails with kConflict if a node of `membership` is down or does not support `version`, and with
// kBusy while a node that is presumed up has not reported its version. Replaced nodes are
// ignored, for which `membership` must have its groups. With kIgnore, so are nodes that are down.
Status check_nodes_support_format(const proto::Membership& membership, FormatVersion version,
                                  DownNodePolicy policy = DownNodePolicy::kReject);

}  // namespace caldera
