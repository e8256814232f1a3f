#include "protocol/ownership.h"

#include <algorithm>
#include <utility>

#include "base/assert.h"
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

std::unexpected<Error> make_record_limit_error() {
  return make_error(ErrorCode::kConflict,
                    "the attachment has {} fenced or waiting instances: revoke their clients "
                    "with 'caldera volume detach --client'",
                    Ownership::kMaxRecordCount);
}

bool is_guest(ClientInstance instance) { return !instance.is_direct(); }

}  // namespace

Ownership Ownership::from_legacy_writer(std::optional<ClientId> writer) {
  if (!writer) {
    return {};
  }
  return {.owner = ClientInstance{*writer}, .min_takeover_client = ClientId()};
}

Ownership::Verdict Ownership::record_write(ClientInstance writer, bool is_rival_connected,
                                           bool has_data) {
  if (fenced.contains(writer)) {
    return Verdict::kRefused;
  }
  if (is_contested || (owner && owner != writer)) {
    const bool has_waited = std::ranges::count(waiters, writer) != 0;
    if (!has_waited) {
      if (!has_record(writer) && is_full()) {
        return Verdict::kRefused;
      }
      waiters.push_back(writer);
    }
    if (is_rival_connected || !may_take_over(writer, has_waited)) {
      return Verdict::kWaiting;
    }
    fence_owner();
  }
  set_owner(writer);
  if (has_data) {
    // Their writes were issued before this one, and would replace it.
    for (const ClientInstance waiter : std::exchange(waiters, {})) {
      fence_instance(waiter);
    }
  }
  return Verdict::kAccepted;
}

void Ownership::register_guest(ClientInstance guest) {
  CALDERA_ASSERT(is_guest(guest));
  if (lacks_registration(guest) && (has_record(guest) || !is_full())) {
    // A relay numbers its guests from a random base in the order of their opens, but registers them
    // in any order after a restart or an outage.
    constexpr uint64_t kMaxIdDistance = 65536;
    const auto successor = std::ranges::find_if(registered_guests, [guest](ClientInstance other) {
      return other.client == guest.client && other.id > guest.id &&
             other.id - guest.id < kMaxIdDistance;
    });
    registered_guests.insert(successor, guest);
  }
}

bool Ownership::lacks_registration(ClientInstance guest) const {
  return !fenced.contains(guest) && std::ranges::count(registered_guests, guest) == 0;
}

bool Ownership::has_record(ClientInstance instance) const {
  return owner == instance || fenced.contains(instance) ||
         std::ranges::count(registered_guests, instance) != 0 ||
         std::ranges::count(waiters, instance) != 0;
}

// A relay never uses the identifier of a released instance again.
void Ownership::release_instance(ClientInstance instance) {
  if (owner == instance || (is_owner_designated && owner == ClientInstance{instance.client} &&
                            !fenced.contains(instance))) {
    set_owner(std::nullopt);
  }
  std::erase(waiters, instance);
  std::erase(registered_guests, instance);
  if (!instance.is_direct()) {
    fenced.erase(instance);
  }
}

// A direct waiter is never selected, because nothing would report that it has exited.
void Ownership::select_successor(bool had_owner) {
  if (owner || !(had_owner || is_contested)) {
    return;
  }
  const std::vector<ClientInstance> candidates = list_candidates();
  is_contested = std::ranges::any_of(candidates, is_guest);
  if (is_contested && candidates.size() == 1) {
    set_owner(candidates.front());
  }
}

Status Ownership::hand_over(ClientId client) {
  std::vector<ClientInstance> targets = list_candidates();
  std::erase_if(targets, [&](ClientInstance instance) {
    return instance.client != client || is_idle_predecessor(instance);
  });
  if (targets.size() > 1) {
    return make_error(ErrorCode::kConflict,
                      "client {} has {} guests that could become the owner: stop all but one",
                      client, targets.size());
  }
  Ownership next = *this;
  if (targets.empty() && owner && owner->client == client) {
    next.owner_host.clear();
  } else {
    next.fence_owner();
    if (is_owner_inherited) {
      next.fenced.insert({owner.value().client, kInheritedGuestId});
    }
    const ClientInstance target = targets.empty() ? ClientInstance{client} : targets.front();
    next.set_owner(target);
    next.is_owner_designated = targets.empty();
    next.fenced.erase(target);  // Only instance 0 can be there.
  }
  // Each of them may be the copy that the new owner replaces.
  for (const ClientInstance instance : next.list_candidates()) {
    next.fence_instance(instance);
  }
  next.waiters.clear();
  if (next.count_records() > kMaxRecordCount) {
    return make_record_limit_error();
  }
  *this = std::move(next);
  return {};
}

Status Ownership::hand_over_without_registry(ClientId client) {
  const auto waiter = std::ranges::find(waiters, client, &ClientInstance::client);
  const bool has_waiter = waiter != waiters.end();
  if (!has_waiter && owner && owner->client == client) {
    return {};
  }
  if (!has_waiter && is_full()) {
    return make_record_limit_error();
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
  std::erase_if(registered_guests, has_client);
  std::erase_if(fenced, has_client);
}

bool Ownership::is_valid() const {
  std::set<ClientInstance> instances = fenced;
  const std::vector<ClientInstance> candidates = list_candidates();
  instances.insert(candidates.begin(), candidates.end());
  return instances.size() == count_records() && !(owner && is_contested) &&
         std::ranges::all_of(registered_guests, is_guest) &&
         std::set(registered_guests.begin(), registered_guests.end()).size() ==
             registered_guests.size() &&
         instances.size() <= kMaxRecordCount && !(owner && instances.contains(*owner)) &&
         ((owner && owner->is_direct()) || (!is_owner_designated && !min_takeover_client));
}

std::vector<ClientInstance> Ownership::list_candidates() const {
  std::vector<ClientInstance> candidates = waiters;
  const std::set<ClientInstance> waiter_set(waiters.begin(), waiters.end());
  for (const ClientInstance guest : registered_guests) {
    if (owner != guest && !waiter_set.contains(guest)) {
      candidates.push_back(guest);
    }
  }
  return candidates;
}

// Such a guest is the source of a migration to the owner, and never wrote this volume.
bool Ownership::is_idle_predecessor(ClientInstance guest) const {
  if (!owner || owner->client != guest.client || std::ranges::count(waiters, guest) != 0) {
    return false;
  }
  const auto owner_entry = std::ranges::find(registered_guests, *owner);
  return owner_entry != registered_guests.end() &&
         std::ranges::find(registered_guests, guest) < owner_entry;
}

bool Ownership::may_take_over(ClientInstance writer, bool has_waited) const {
  if (is_contested) {
    return is_guest(writer) && std::ranges::count_if(list_candidates(), is_guest) == 1;
  }
  // The URI of a disconnected owner stays usable, but not for a guest that ran beside that owner.
  const bool may_reuse_uri = is_owner_designated || (min_takeover_client && !has_waited);
  return (owner == ClientInstance{writer.client} && !is_owner_inherited && may_reuse_uri) ||
         (min_takeover_client && writer.client >= *min_takeover_client);
}

void Ownership::fence_instance(ClientInstance instance) {
  fenced.insert(instance);
  std::erase(registered_guests, instance);
}

void Ownership::fence_owner() {
  if (owner && !is_owner_designated) {
    fence_instance(*owner);
  }
}

void Ownership::set_owner(std::optional<ClientInstance> instance) {
  owner = instance;
  is_owner_designated = is_owner_inherited = is_contested = false;
  min_takeover_client.reset();
  owner_host.clear();
  if (instance) {
    std::erase(waiters, *instance);
  }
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
  for (const ClientInstance instance : ownership.registered_guests) {
    encode_instance(instance, *message.add_registered_guests());
  }
  message.set_is_contested(ownership.is_contested);
  message.set_owner_host(ownership.owner_host);
  return message;
}

Ownership from_proto(const proto::Ownership& message) {
  Ownership ownership{.revision = message.revision(),
                      .is_owner_designated = message.is_owner_designated(),
                      .is_owner_inherited = message.is_owner_inherited(),
                      .is_contested = message.is_contested(),
                      .owner_host = message.owner_host()};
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
  for (const proto::Ownership::Instance& instance : message.registered_guests()) {
    ownership.registered_guests.push_back(decode_instance(instance));
  }
  return ownership;
}

}  // namespace caldera
