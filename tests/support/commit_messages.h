// Shows the messages of protocol/commit_message.h as protobuf messages.
#pragma once

#include "protocol/commit_message.h"

namespace caldera {

inline proto::CommitRequest parse_commit_request(std::string_view bytes) {
  return to_proto(CommitView::parse(to_bytes(bytes)).value());
}

inline proto::CommitResponse parse_commit_response(std::string_view bytes) {
  proto::CommitResponse response;
  const CommitResults results = parse_records<MapCommitResult>(bytes).value();
  for (const MapCommitResult& result : results) {
    response.add_outcomes(result.outcome);
    response.add_last_snapshot_versions(result.last_snapshot_version.value);
    response.add_edit_counts(result.edit_count);
  }
  return response;
}

}  // namespace caldera
