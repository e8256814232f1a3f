// The clients of an attachment, each of which is one attach. See protocol/ownership.h.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "management/context.h"
#include "management/names.h"
#include "protocol/export_name.h"
#include "protocol/volume.pb.h"

namespace caldera::management {

// A state holds for the client if it does for one of its guests.
struct ClientInfo {
  ClientId client;
  std::string host;  // Empty if unknown.
  bool is_read_only = false;
  bool is_owner = false;
  bool is_waiting = false;
  bool is_fenced = false;
  bool is_disconnected = false;  // It is the owner, and a new client may take over.
  bool can_fail_over = false;    // Its attach has given a relay the addresses of other gateways.
};

// Empty before format version 4.
std::vector<ClientInfo> make_client_list(
    const google::protobuf::RepeatedPtrField<proto::ClientInfo>& messages);

// Returns "client 3 on HOST", or "client 3" if `host` is empty.
std::string format_client(ClientId client, std::string_view host);

// Each attachment numbers its clients from 0, so a number alone may mean a later attachment's.
struct ClientReference {
  // NOLINTNEXTLINE(google-explicit-constructor)
  ClientReference(ClientId client, AttachmentId attachment = {})
      : client(client), attachment(attachment) {}

  ClientId client;
  AttachmentId attachment;  // 0 for the current one.
};

// `attachment_id` is a result of format_attachment_id(). Fails with kInvalidArgument.
Result<ClientReference> parse_client_reference(ClientId client,
                                               const std::optional<std::string>& attachment_id);

// These three return once the change is in force at the gateway. kNotFound: there is no such
// client.

// Fences the owner, and makes `client` the owner. kConflict: `client` is read-only, or the
// attachment is shared.
Task<Status> hand_over_volume(Context context, std::string name, ClientReference client);

// Revoking the last client detaches. kConflict: `client` is an owner that is not disconnected, and
// `is_forced` is not set.
Task<Status> revoke_volume_client(Context context, std::string name, ClientReference client,
                                  bool is_forced);
Task<Status> revoke_snapshot_client(Context context, SnapshotName name, ClientReference client);

}  // namespace caldera::management
