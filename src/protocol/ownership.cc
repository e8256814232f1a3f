#include "protocol/ownership.h"

#include <algorithm>

#include "protocol/shard.pb.h"

namespace caldera {
namespace {

void encode_instance(ClientInstance instance, proto::Ownership::Instance& message) {
  message.set_client(instance.client.value);
  message.set_id(instance.id);
}

ClientInstance decode_instance(const proto::Ownership::Instance& message) {
  return {ClientId(message.client()), message.id()};
}

}  // namespace

Ownership Ownership::from_legacy_writer(std::optional<ClientId> writer) {
  if (!writer) {
    return {};
  }
  return {.owner = ClientInstance{*writer}, .min_takeover_client = ClientId()};
}

Ownership::Verdict Ownership::record_write(ClientInstance writer, bool is_owner_connected) {
  if (fenced.contains(writer)) {
    return Verdict::kRefused;
  }
  if (owner && owner != writer) {
    if (std::ranges::count(waiters, writer) == 0) {
      if (is_full()) {
        return Verdict::kRefused;
      }
      waiters.push_back(writer);
    }
    if (is_owner_connected || !may_take_over(writer)) {
      return Verdict::kWaiting;
    }
    fence_owner();
  }
  set_owner(writer);
  // Their writes were issued before this one, and would replace it.
  fenced.insert(waiters.begin(), waiters.end());
  waiters.clear();
  return Verdict::kAccepted;
}

// A relay never uses the identifier of a released instance again.
void Ownership::release_instance(ClientInstance instance) {
  if (owner == instance || (is_owner_designated && owner == ClientInstance{instance.client})) {
    set_owner(std::nullopt);
  }
  std::erase(waiters, instance);
  if (!instance.is_direct()) {
    fenced.erase(instance);
  }
}

Status Ownership::hand_over(ClientId client) {
  const auto waiter = std::ranges::find(waiters, client, &ClientInstance::client);
  const bool has_waiter = waiter != waiters.end();
  if (!has_waiter && owner && owner->client == client) {
    return {};
  }
  if (!has_waiter && is_full()) {
    return make_error(ErrorCode::kConflict,
                      "the attachment has {} fenced or waiting instances: revoke their clients "
                      "with 'caldera volume detach --client'",
                      kMaxRecordCount);
  }
  std::erase_if(fenced, [client](ClientInstance instance) { return instance.client == client; });
  fence_owner();
  set_owner(has_waiter ? *waiter : ClientInstance{client});
  is_owner_designated = !has_waiter;
  return {};
}

void Ownership::remove_client(ClientId client) {
  const auto has_client = [client](ClientInstance instance) { return instance.client == client; };
  if (owner && has_client(*owner)) {
    set_owner(std::nullopt);
  }
  std::erase_if(waiters, has_client);
  std::erase_if(fenced, has_client);
}

bool Ownership::is_valid() const {
  std::set<ClientInstance> instances = fenced;
  instances.insert(waiters.begin(), waiters.end());
  return instances.size() == fenced.size() + waiters.size() &&
         instances.size() <= kMaxRecordCount && !(owner && instances.contains(*owner)) &&
         ((owner && owner->is_direct()) || (!is_owner_designated && !min_takeover_client));
}

bool Ownership::may_take_over(ClientInstance writer) const {
  return owner == ClientInstance{writer.client} ||
         (min_takeover_client && writer.client >= *min_takeover_client);
}

void Ownership::fence_owner() {
  if (owner && !is_owner_designated) {
    fenced.insert(*owner);
  }
}

void Ownership::set_owner(std::optional<ClientInstance> instance) {
  owner = instance;
  is_owner_designated = is_owner_inherited = false;
  min_takeover_client.reset();
  std::erase(waiters, instance);
}

proto::Ownership to_proto(const Ownership& ownership) {
  proto::Ownership message;
  message.set_revision(ownership.revision);
  if (ownership.owner) {
    encode_instance(*ownership.owner, *message.mutable_owner());
  }
  message.set_is_owner_designated(ownership.is_owner_designated);
  message.set_is_owner_inherited(ownership.is_owner_inherited);
  if (ownership.min_takeover_client) {
    message.set_min_takeover_client(ownership.min_takeover_client->value);
  }
  for (const ClientInstance instance : ownership.waiters) {
    encode_instance(instance, *message.add_waiters());
  }
  for (const ClientInstance instance : ownership.fenced) {
    encode_instance(instance, *message.add_fenced());
  }
  return message;
}

Ownership from_proto(const proto::Ownership& message) {
  Ownership ownership{.revision = message.revision(),
                      .is_owner_designated = message.is_owner_designated(),
                      .is_owner_inherited = message.is_owner_inherited()};
  if (message.has_owner()) {
    ownership.owner = decode_instance(message.owner());
  }
  if (message.has_min_takeover_client()) {
    ownership.min_takeover_client = ClientId(message.min_takeover_client());
  }
  for (const proto::Ownership::Instance& instance : message.waiters()) {
    ownership.waiters.push_back(decode_instance(instance));
  }
  for (const proto::Ownership::Instance& instance : message.fenced()) {
    ownership.fenced.insert(decode_instance(instance));
  }
  return ownership;
}

}  // namespace caldera
