#include "metadata/shard/attachment_clients.h"

#include "metadata/shard/shard_log.pb.h"

namespace caldera {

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
  return clients;
}

}  // namespace caldera
