#pragma once

#include <map>
#include <optional>
#include <set>

#include "protocol/client_tag.h"
#include "protocol/ownership.h"

namespace caldera {
namespace proto::shard_log {
class ClientsRecord;
}

// The clients of an attachment. Release 0.1.0 has only client 0, and leaves the defaults.
struct AttachmentClients {
  static constexpr size_t kMaxListedCount = 1024;
  static constexpr size_t kMaxHostSize = 255;

  struct Client {
    std::string host;
    bool is_read_only = false;
    uint64_t attach_index = 0;  // The ShardState::request_index of its attach.
    bool can_fail_over = false;
  };

  ClientId last;
  bool is_last_known = false;  // If not, release 0.1.0 may have dropped the record of higher ones.
  std::optional<ClientId> writer = ClientId();  // Absent until the first claim.
  std::set<ClientId> displaced;                 // See is_client_displaced().
  // From format version 3: the highest clients that have never connected, and the key of the tags.
  std::set<ClientId> unused;
  ClientKey key;
  // From format version 4. A client that is not listed has been revoked. An `ownership` with a
  // revision supersedes `writer` and `unused`.
  std::map<ClientId, Client> listed;
  Ownership ownership;

  // Lists `last`, which an attach has issued. `new_key` applies unless there is a key.
  void list_last_client(Client client, const std::string& new_key);

  // Lists the writer, and the newest clients that attached before format version 4.
  void list_legacy_clients(bool are_read_only);

  // The counterpart of list_last_client() in format version 3.
  void add_unused_client(const std::string& new_key);

  // Makes `client` the writer, unless it is displaced or unknown.
  bool try_set_writer(ClientId client);
  void displace_client(ClientId client);
};

proto::shard_log::ClientsRecord encode_clients(const AttachmentClients& clients);
AttachmentClients decode_clients(const proto::shard_log::ClientsRecord& record);

}  // namespace caldera
