#pragma once

#include <optional>
#include <set>

#include "protocol/client_tag.h"

namespace caldera {
namespace proto::shard_log {
class ClientsRecord;
}

// Who may write through an attachment. Release 0.1.0 has only client 0, and leaves the defaults.
struct AttachmentClients {
  ClientId last;
  bool is_last_known = false;  // If not, release 0.1.0 may have dropped the record of higher ones.
  std::optional<ClientId> writer = ClientId();  // Absent until the first claim.
  std::set<ClientId> displaced;                 // See is_client_displaced().
  // From format version 3: the highest clients that have never connected, and the key of the tags.
  std::set<ClientId> unused;
  ClientKey key;

  // Records that an attach has issued `last`. `new_key` applies unless there is a key.
  void add_unused_client(const std::string& new_key);

  // Makes `client` the writer, unless it is displaced or unknown.
  bool try_set_writer(ClientId client);
  void displace_client(ClientId client);
};

proto::shard_log::ClientsRecord encode_clients(const AttachmentClients& clients);
AttachmentClients decode_clients(const proto::shard_log::ClientsRecord& record);

}  // namespace caldera
