#pragma once

#include <map>
#include <optional>

#include "gateway/volume.h"
#include "nbd/block_device.h"
#include "runtime/future.h"

namespace caldera {

// Decides which connection of an attachment writes, unless the attachment is shared.
//
// The shard decides between clients: a client's first write claims the attachment, and displaces
// the previous writer and the earlier clients that have ever connected, permanently. This class
// decides between the connections of the writing client: the newest one that has written wins,
// because an older one may be dead and its request delayed.
//
// A connection's first write may also have been delayed, past the writes of another client. Its own
// client then states the write's age in a claim, or shows that it still awaits the reply.
class WriterArbiter {
 public:
  struct Connection : ListHook {
    ClientId client;
    uint64_t serial = 0;  // Higher for a newer connection.
    uint64_t id = 0;      // Unique among all holders of the attachment.
    Instant open_time;
    Instant query_time;  // Of its last version query, or `open_time`. A claim is sent after it.
    bool is_displaced = false;
    bool is_fenced = false;  // By fence_connection().
    bool has_written = false;
    bool is_relayed_guest = false;  // It has sent a version query.
    std::optional<Future<Status>> claim;
  };

  // `may_be_proxied`: a connection may pass through a load balancer or another gateway.
  WriterArbiter(Volume& volume, bool may_be_proxied)
      : volume_(volume), may_be_proxied_(may_be_proxied) {}

  // First records in the shard that its client has connected, and may have a write in flight.
  Task<Status> add_connection(Connection& connection);

  // Call when a client announces that it disconnects. It will not replace that connection.
  void record_disconnect() { ++disconnect_count_; }

  // Call when a write arrives on a connection of `client` that has not written.
  void record_first_request(ClientId client);

  void record_write() { last_write_time_ = get_cached_time(); }

  void record_acknowledgement(Instant arrival_time);

  // The unanswered writes of `connection` are never acknowledged, so they refuse no later claim.
  void record_close(const Connection& connection);

  // False during a claim, so that no write is acknowledged between its checks and its result.
  bool is_writer(const Connection& connection) const {
    return connection.serial == writer_serial_ && is_idle();
  }

  nbd::LivenessCheck get_liveness_check(const Connection& connection) const;

  // Whether only this object knows which clients the first claim must not displace. The shard
  // records them from format version 3.
  bool has_unrecorded_clients() const;

  // Whether an open connection that is not displaced has written, or may replace one that has.
  // That includes a relay's guest, which may have been migrated and not have written since.
  bool has_connected_writer() const;

  // Whether a relay's guest that attached later is connected and active, and is not the writer.
  bool has_successor(ClientId client) const;

  // Whether the writing client has no connection, and the relay of a guest that may succeed it has
  // stopped sending version queries.
  bool has_silent_successor_without_writer() const;

  // Makes `connection` the writer. kFenced: its client has been displaced. kPermissionDenied: a
  // newer connection of its client has written, the claim is refused, or another client has written
  // since a much earlier copy of this write arrived. kUnavailable:
  // the client must show that it is alive, by repeating the write on a new connection.
  Task<Status> elect_writer(Connection& connection);

  // The same for a write that the client has held back for `request_age`. Also fails with
  // kPermissionDenied if that is a long time, in which another connection may have written. kBusy:
  // the result depends on the claim's time in transit, so the client must repeat it.
  Task<Status> elect_claimant(Connection& connection, Duration request_age);

  // For a shared attachment: ends the writes of the connection with `id`, which its client has
  // replaced. Those in progress precede all later ones, also if that connection has closed.
  void fence_connection(uint64_t id);

  // Returns a lower bound for the time since the arrival of any connection's last write.
  Duration get_last_write_age() const;

  // See nbd::VersionReply::is_write_age_unknown.
  bool is_last_write_age_unknown() const {
    return volume_.is_inherited_write_time_unknown() && election_time_ == Instant::min();
  }

  // Increases whenever the writer changes, or a connection is fenced.
  uint64_t get_term() const { return term_; }

  bool is_idle() const { return claims_.empty(); }

 private:
  Instant get_last_write_time() const;
  bool is_listed_as_unused(ClientId client) const;
  std::set<ClientId> list_earlier_used_clients(ClientId client) const;
  Status check_first_request_age(ClientId client) const;
  bool is_outranked(const Connection& connection) const;
  bool has_possible_successor(const Connection& writer) const;
  void record_election();
  Task<> claim_attachment(ClientId client, Future<Status> result);

  Volume& volume_;
  bool may_be_proxied_;
  IntrusiveList<Connection> connections_;
  std::set<ClientId> connected_clients_;  // The highest that have connected to this object.
  std::map<ClientId, Instant> first_request_times_;  // Of those that were not the writer.
  uint64_t last_serial_ = 0;
  uint64_t disconnect_count_ = 0;
  uint64_t writer_serial_ = 0;  // 0 until a connection of the writing client has written.
  uint64_t term_ = 0;
  Instant last_write_time_ = Instant::min();               // Of the current writer.
  Instant last_acknowledged_write_time_ = Instant::min();  // Its arrival, for any writer.
  Instant election_time_ = Instant::min();                 // Of the last change of the writer.
  bool may_writer_have_reconnected_ = false;
  Semaphore claim_lock_{1};
  TaskScope claims_;  // A claim outlives its connection, so its outcome is always known.
};

}  // namespace caldera
