#pragma once

#include <boost/multi_index/member.hpp>
#include <boost/multi_index/ordered_index.hpp>
#include <boost/multi_index/sequenced_index.hpp>
#include <boost/multi_index_container.hpp>
#include <string>

#include "protocol/map_types.h"

namespace caldera {

struct SnapshotState {
  std::string name;
  MapId map;
  Version version;
  uint64_t size_bytes = 0;
  int64_t created_at_ms = 0;
  AttachmentId attachment;         // 0 if detached.
  uint64_t schedule = 0;           // The schedule that took it, if any.
  uint32_t backup_repository = 0;  // The get_repository_tag() of its last backup, or 0.
  // The request indexes of its creation and of its newest attach, or 0. See protocol/request_id.h.
  uint64_t request_index = 0;
  uint64_t attach_index = 0;
  MapReference origin;  // Its version before the first move between shards. Otherwise empty.
};

struct SnapshotsByName {};

// The snapshots of a volume, oldest first. An insertion, a removal and a search by name take
// logarithmic time, because one log entry applies thousands of them on the thread of all groups.
using SnapshotList = boost::multi_index_container<
    SnapshotState,
    boost::multi_index::indexed_by<
        boost::multi_index::sequenced<>,
        boost::multi_index::ordered_non_unique<
            boost::multi_index::tag<SnapshotsByName>,
            boost::multi_index::member<SnapshotState, std::string, &SnapshotState::name>,
            std::less<>>>>;

}  // namespace caldera
