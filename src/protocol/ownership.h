// The lock that decides which client writes an exclusive attachment. The holder of the attachment
// lease applies the transitions that NBD requests cause, and the shard those of an operator. See
// "Writers" in docs/nbd.md.
#pragma once

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "protocol/export_name.h"

namespace caldera {
namespace proto {
class Ownership;
}

// One guest process behind a relay, or with `id` 0 all direct connections of `client`.
struct ClientInstance {
  ClientId client;
  uint64_t id = 0;

  bool is_direct() const { return id == 0; }
  auto operator<=>(const ClientInstance&) const = default;
};

struct Ownership {
  // Of the waiters, idle guests and fenced instances together. No record is evicted, so a
  // transition fails at the limit.
  static constexpr size_t kMaxRecordCount = 2048;
  // In `fenced`, the inherited guest of a client. Unlike its instance 0, no handover removes it.
  static constexpr uint64_t kInheritedGuestId = UINT64_MAX;

  enum class Verdict { kAccepted, kWaiting, kRefused };

  // Before format version 4, the shard stored only the last writer, which may have closed.
  static Ownership from_legacy_writer(std::optional<ClientId> writer);

  // Applies a write that `writer` has issued, or without `has_data` an ACQUIRE. No client takes
  // over if `is_rival_connected`: the owner, or a direct waiter of a contested lock.
  Verdict record_write(ClientInstance writer, bool is_rival_connected, bool has_data = true);

  // Adds `guest` to `registered_guests`, if it lacks that and the limit permits it.
  void register_guest(ClientInstance guest);
  // Also true for an owner or a waiter from before format version 5.
  bool lacks_registration(ClientInstance guest) const;
  bool has_record(ClientInstance instance) const;

  // Whether record_write() would accept `writer`, and change nothing.
  bool is_uncontended_owner(ClientInstance writer) const {
    return owner == writer && waiters.empty() && !is_owner_designated && !min_takeover_client;
  }

  // `instance` has closed, and resends none of its writes.
  void release_instance(ClientInstance instance);

  // From format version 5, follows each removal of records. Any open guest may continue the work of
  // a former owner, so the only one becomes the owner, and several make the lock contested.
  void select_successor(bool had_owner);

  // Makes the only candidate of `client` the owner, and fences all others. Without one, `client`
  // stays the owner or is designated. Fails with kConflict if there are several. A fenced guest is
  // no candidate, and neither is an idle one that has registered before an owner of its client.
  Status hand_over(ClientId client);
  Status hand_over_without_registry(ClientId client);  // The rule of format version 4.
  void remove_client(ClientId client);

  // Whether the invariants hold: above all, no instance has two states.
  bool is_valid() const;

  bool operator==(const Ownership&) const = default;

  uint64_t revision = 0;  // Increases with each stored change, so a late copy of one has no effect.
  std::optional<ClientInstance> owner;
  bool is_owner_designated = false;  // By a handover, and no instance of its client has written.
  // The owner has instance 0 but a relay, which has inherited it from release 0.3.0.
  bool is_owner_inherited = false;
  // Set while a direct owner is disconnected. This client and all later ones may take over.
  std::optional<ClientId> min_takeover_client;
  std::vector<ClientInstance> waiters;  // In the order of their first writes.
  std::set<ClientInstance> fenced;
  // The open guests that are not fenced, in the order of their registration. One that is neither
  // the owner nor a waiter is idle.
  std::vector<ClientInstance> registered_guests;
  bool is_contested = false;  // There is no owner, and writes wait until only one guest is open.
  // The IP address of a direct owner's last write, unless a proxy may have hidden it. Another host
  // with the same URI waits.
  std::string owner_host;

 private:
  size_t count_records() const { return list_candidates().size() + fenced.size(); }
  bool is_full() const { return count_records() >= kMaxRecordCount; }
  std::vector<ClientInstance> list_candidates() const;  // The waiters and the idle guests.
  bool may_take_over(ClientInstance writer, bool has_waited) const;
  bool is_idle_predecessor(ClientInstance guest) const;
  void fence_instance(ClientInstance instance);
  void fence_owner();
  void set_owner(std::optional<ClientInstance> instance);
};

proto::Ownership to_proto(const Ownership& ownership);
Ownership from_proto(const proto::Ownership& message);

}  // namespace caldera
