#include "metadata/shard/attachment_clients.h"

#include "metadata/shard/shard_log.pb.h"

namespace caldera {
namespace {

constexpr size_t kMaxUnusedClientCount = 16;

}  // namespace

void AttachmentClients::add_unused_client(const std::string& new_key) {
  unused.insert(last);
  if (unused.size() > kMaxUnusedClientCount) {
    unused.erase(unused.begin());
  }
  if (key.bytes.empty()) {
    key = {new_key, last};
  }
}

bool AttachmentClients::try_set_writer(ClientId client) {
  if ((is_last_known && client > last) || is_client_displaced(displaced, client)) {
    return false;
  }
  last = std::max(last, client);
  if (const auto previous_writer = std::exchange(writer, client)) {
    displace_client(*previous_writer);
  }
  return true;
}

void AttachmentClients::displace_client(ClientId client) {
  displaced.insert(client);
  if (displaced.size() > kMaxDisplacedClientCount) {
    displaced.erase(displaced.begin());
  }
}

proto::shard_log::ClientsRecord encode_clients(const AttachmentClients& clients) {
  proto::shard_log::ClientsRecord record;
  record.set_last(clients.last.value);
  record.set_is_last_known(clients.is_last_known);
  record.set_is_unclaimed(!clients.writer);
  record.set_writer(clients.writer.value_or(ClientId()).value);
  for (const ClientId client : clients.displaced) {
    record.add_displaced(client.value);
  }
  for (const ClientId client : clients.unused) {
    record.add_unused(client.value);
  }
  record.set_key(clients.key.bytes);
  record.set_first_tagged(clients.key.first_tagged.value);
  return record;
}

AttachmentClients decode_clients(const proto::shard_log::ClientsRecord& record) {
  AttachmentClients clients{ClientId(record.last()), record.is_last_known(),
                            ClientId(record.writer())};
  if (record.is_unclaimed()) {
    clients.writer.reset();
  }
  for (const uint64_t client : record.displaced()) {
    clients.displaced.emplace(client);
  }
  for (const uint64_t client : record.unused()) {
    clients.unused.emplace(client);
  }
  clients.key = {record.key(), ClientId(record.first_tagged())};
  return clients;
}

}  // namespace caldera
