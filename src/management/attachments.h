#pragma once

#include <optional>
#include <string>
#include <vector>

#include "management/context.h"
#include "management/names.h"
#include "protocol/export_name.h"

namespace caldera::management {

struct AttachOptions {
  // A gateway or a gateway group. Absent: an existing attachment keeps its gateway, and new ones
  // are spread over the groups that have a running member, or else over the running gateways.
  std::optional<std::string> gateway;
  bool is_forced = false;     // Replaces an existing attachment, and fences its holder.
  bool is_shared = false;     // For volumes: all connections may write.
  bool is_read_only = false;  // The new client cannot write. It also joins a shared attachment.
  std::string host;           // Of the new client, for display.
  // The network of the new client's host. If set, the default gateway is one that it can reach.
  Network* client_network = nullptr;
  bool has_relay = false;  // The caller passes `failover_addresses` to the client's relay.
};

struct Attachment {
  std::string name;  // VOLUME or VOLUME@SNAPSHOT.
  std::string gateway;
  std::string uri;  // Contains the attachment's secret.
  ClientId client;
  std::optional<ClientId> owner;  // The client for whose close the writes of `client` would wait.
  Status reachability;            // Of `gateway`, from `AttachOptions::client_network`.
  AttachmentId id;
  // These are set from format version 4.
  std::string serial;                           // Empty for a snapshot.
  std::vector<std::string> failover_addresses;  // Of some running gateways of its default group.
};

// Returns the attachments in argument order. Each attach makes a new client, with its own URI.
// kConflict: one is attached to another gateway or in another mode, and `is_forced` is not set.
Task<Result<std::vector<Attachment>>> attach_volumes(Context context,
                                                     std::vector<std::string> names,
                                                     AttachOptions options);
Task<Result<std::vector<Attachment>>> attach_snapshots(Context context,
                                                       std::vector<SnapshotName> names,
                                                       AttachOptions options);

// Returns the gateways or groups over which new attachments are spread, with Unix sockets last.
Task<Result<std::vector<std::string>>> list_running_gateways(Context context);

// Makes `gateway` the member of its group that serves the volumes, from their clients' next
// connections on. The URIs stay valid. kConflict: a volume is not attached at that group.
Task<Status> move_volumes(Context context, std::vector<std::string> names, std::string gateway);

// Returns once no gateway can serve the old URIs. Succeeds for those that are already detached.
Task<Status> detach_volumes(Context context, std::vector<std::string> names);
Task<Status> detach_snapshots(Context context, std::vector<SnapshotName> names);

// As detach_volumes(), but fails with kConflict if a volume has a writer or an active owner.
Task<Status> detach_unused_volumes(Context context, std::vector<std::string> names);

}  // namespace caldera::management
