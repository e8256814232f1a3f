#pragma once

#include <memory>
#include <optional>
#include <set>

#include "gateway/volume.h"
#include "nbd/block_device.h"
#include "runtime/future.h"

namespace caldera {

// Decides which connection of an attachment may write. It turns the requests and closes of the
// connections into transitions of the volume's Ownership, which decides between instances. Among
// the connections of one instance, the newest that has sent a write replaces the older ones,
// because those may be dead and their requests delayed.
//
// For the same reason, a write follows one of another connection only if its own connection was
// still open after that one.
//
// A shared attachment has no owner, and only replace_connection() ends the writes of a connection.
class OwnershipLock {
 public:
  enum class Peer {
    kDirect,
    kUnidentifiedRelay,  // Release 0.3.0 never identifies its instance, and sends no DISC.
    kRelay,
  };

  struct Connection : ListHook {
    // Returns the argument for Volume::check_not_fenced(), which differs for an inherited guest.
    ClientInstance get_fenced_instance() const;

    ClientInstance instance;
    Peer peer = Peer::kDirect;
    std::string host;                  // Of a direct client, unless a proxy may have hidden it.
    bool has_unstored_host = false;    // It was opened before format version 5.
    bool has_met_other_owner = false;  // Another instance was the owner when it was opened.
    bool follows_hangup = false;       // The owner was disconnected when it was opened.
    // The volume's write count when its write began to wait for another host of its client.
    std::optional<uint64_t> waiting_write_count;
    uint64_t serial = 0;  // Higher for a newer connection.
    uint64_t id = 0;      // Unique among all holders of the attachment.
    // The peer was alive after this many writes to the volume. Absent once its data has waited.
    std::optional<uint64_t> live_write_count;
    bool is_registered = false;  // Its relay sends RELEASE even if the guest never writes.
    bool has_requested_write = false;
    bool has_written = false;
    ClientId probing_client;  // It may take over after a probe and a close before the deadline.
    Instant probe_deadline;
    bool is_probed = false;
    std::optional<Error> write_error;  // The result of all of its further writes.
  };
  using ConnectionPointer = std::shared_ptr<Connection>;

  explicit OwnershipLock(Volume& volume) : volume_(volume) {}

  Task<Status> add_connection(Connection& connection);

  // Each of these removes `connection`: its client has sent DISC, its peer has closed it without
  // DISC, or it has ended for another reason.
  void record_disconnect(Connection& connection);
  void record_hangup(Connection& connection);
  void remove_connection(Connection& connection);
  // Like record_hangup(), but an owner does not become disconnected.
  void record_closed_writer(Connection& connection);

  // Fails with kFenced if that instance is fenced.
  Task<Status> identify_connection(Connection& connection, uint64_t instance_id);

  // Returns once the shard knows that the instance has opened the volume, if it can store that.
  Task<Status> register_connection(Connection& connection);

  // Whether a new client has just connected although `connection` is the direct owner's. A close
  // that a probe then reveals counts as earlier than that client's connection.
  bool begin_probe(Connection& connection);

  // Whether a write of `connection` needs no acquire_ownership(). False during each transition, so
  // that a write which follows another instance's is not acknowledged before that one is fenced.
  bool is_uncontended_writer(const Connection& connection) const;

  // Call when a write has arrived, or without `has_data` an ACQUIRE. Waits until the connection's
  // instance is the owner.
  Task<Status> acquire_ownership(ConnectionPointer connection, bool has_data,
                                 nbd::LivenessCheck check_liveness);

  // Counts a write that has passed one of the above, unless it may not start. kFenced: its instance
  // is fenced. kPermissionDenied: its connection is replaced. kUnavailable: the client must resend
  // it on a new connection, which shows that it is alive.
  Status admit_write(Connection& connection);

  // Ends the writes of the connections of `instance`, and returns once the release is durable. If
  // `is_registered`, the lack of a record shows that it has already been released.
  Task<Status> release_instance(ClientInstance instance, bool is_registered);

  // Starts to store what an earlier format version could not, if the shard now accepts it.
  void store_upgraded_ownership();

  // For a shared attachment: ends the writes of the connection with `id`, which its client has
  // replaced. Those in progress precede all later ones, also if that connection has closed.
  void replace_connection(uint64_t id);

  // Whether an open connection belongs to the owner, or to a guest that may succeed it.
  bool has_connected_writer() const;

  // Whether a relay's guest and another instance that may write an exclusive attachment have
  // connections.
  bool has_multiple_guests() const;

  // Increases whenever the writing connection changes, or one is replaced.
  uint64_t get_term() const { return term_; }

  bool is_idle() const { return transitions_.empty(); }
  Task<> wait_until_idle() { return transitions_.join(); }

 private:
  Future<Status> start_transition(Volume::OwnershipTransition transition);
  Task<> run_transition(Volume::OwnershipTransition transition, Future<Status> result);
  Task<Status> wait_for_ownership(ConnectionPointer connection, bool has_data,
                                  nbd::LivenessCheck check_liveness);
  // Returns nothing, and changes nothing, if only a liveness check is missing for kAccepted.
  std::optional<Ownership::Verdict> record_write(Ownership& ownership, Connection& connection,
                                                 bool has_data);
  std::unexpected<Error> get_write_error(const Connection& connection) const;
  bool may_rival_be_running(const Ownership& ownership, ClientInstance writer) const;
  void store_owner_host();
  bool must_store_host(const Connection& connection) const;
  bool is_of_other_host(const Connection& connection) const;
  Ownership::Verdict wait_for_other_host(Connection& connection);
  bool must_register(const Connection& connection) const;
  void register_guests(Ownership& ownership) const;
  void request_probes(ClientId client);
  Task<Status> record_owner_connection(ClientInstance instance, bool is_inherited);
  void replace_older_connections(const Connection& successor);
  void end_instance_writes(ClientInstance instance, std::string_view reason);
  bool has_connection(ClientInstance instance) const;
  bool can_release(const Connection& connection) const;
  bool may_write(ClientInstance instance) const;
  bool is_exclusive() const;

  Volume& volume_;
  IntrusiveList<Connection> connections_;
  // The direct instances whose peer has closed the connection of their last write. A waiter that
  // merely lacks a connection may be about to resend its write.
  std::set<ClientInstance> closed_writers_;
  ClientId last_connected_client_;
  uint64_t last_serial_ = 0;
  uint64_t disconnect_count_ = 0;
  uint64_t writer_serial_ = 0;
  uint64_t write_count_ = 0;
  uint64_t term_ = 0;
  bool has_waiting_host_ = false;  // The next write must notify it.
  Semaphore transition_lock_{1};
  TaskScope transitions_;  // A transition outlives its connection, so its outcome is always known.
};

}  // namespace caldera
