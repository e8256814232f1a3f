// The public identifiers of volumes and snapshots. Unlike a name, one never passes to another
// object.
#pragma once

#include <string>

#include "management/context.h"
#include "management/names.h"
#include "protocol/identifiers.h"
#include "protocol/volume.pb.h"

namespace caldera::management {

std::string format_volume_id(uint64_t volume);
std::string format_snapshot_id(const proto::SnapshotInfo& snapshot);

// Tells the attachments of one volume or snapshot apart. Parsing fails with kInvalidArgument.
std::string format_attachment_id(AttachmentId attachment);
Result<AttachmentId> parse_attachment_id(std::string_view text);

// Both fail with kNotFound unless the name refers to the object with `expected_id`. `context` must
// have an attempt, whose index keeps that reference for the operation that follows.
Task<Status> check_volume_id(Context context, std::string volume, std::string expected_id);
Task<Status> check_snapshot_id(Context context, SnapshotName name, std::string expected_id);

}  // namespace caldera::management
