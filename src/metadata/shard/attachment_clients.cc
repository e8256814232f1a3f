#include "metadata/shard/attachment_clients.h"

#include "metadata/shard/shard_log.pb.h"

namespace caldera {
namespace {

constexpr size_t kMaxUnusedClientCount = 16;

}  // namespace

void AttachmentClients::list_last_client(Client client, const std::string& new_key) {
  listed.emplace(last, std::move(client));
  if (key.bytes.empty()) {
    key = {new_key, last};
  }
}

// Half of the list stays free for later clients.
void AttachmentClients::list_legacy_clients(bool are_read_only) {
  listed[writer.value_or(last)].is_read_only = are_read_only;
  for (uint64_t age = 0; age <= last.value && age < kMaxListedCount / 2; ++age) {
    listed[ClientId(last.value - age)].is_read_only = are_read_only;
  }
}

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
  for (const auto& [id, client] : clients.listed) {
    proto::shard_log::ClientsRecord::Client& item = *record.add_listed();
    item.set_id(id.value);
    item.set_host(client.host);
    item.set_is_read_only(client.is_read_only);
    item.set_attach_index(client.attach_index);
    item.set_can_fail_over(client.can_fail_over);
  }
  if (clients.ownership.revision != 0) {
    *record.mutable_ownership() = to_proto(clients.ownership);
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
  for (const uint64_t client : record.unused()) {
    clients.unused.emplace(client);
  }
  clients.key = {record.key(), ClientId(record.first_tagged())};
  for (const proto::shard_log::ClientsRecord::Client& item : record.listed()) {
    clients.listed[ClientId(item.id())] = {item.host(), item.is_read_only(), item.attach_index(),
                                           item.can_fail_over()};
  }
  clients.ownership = from_proto(record.ownership());
  return clients;
}

}  // namespace caldera
