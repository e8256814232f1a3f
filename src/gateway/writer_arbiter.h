#pragma once

#include <optional>

#include "gateway/volume.h"
#include "runtime/future.h"

namespace caldera {

// Decides which connection of an attachment writes, unless the attachment is shared.
//
// The shard decides between clients: a client's first write claims the attachment, and displaces
// the previous writer permanently. This class decides between the connections of the writing
// client: the newest one that has written wins, because an older one may be dead and its request
// delayed.
class WriterArbiter {
 public:
  struct Connection : ListHook {
    ClientId client;
    uint64_t serial = 0;  // Higher for a newer connection.
    bool has_written = false;
    std::optional<Future<Status>> claim;
  };

  explicit WriterArbiter(Volume& volume) : volume_(volume) {}

  void add_connection(Connection& connection);

  // Call when a client announces that it disconnects. It will not replace that connection.
  void record_disconnect() { ++disconnect_count_; }

  bool is_writer(const Connection& connection) const { return connection.serial == writer_serial_; }

  // Whether an open connection has written, and has not been displaced.
  bool has_connected_writer() const;

  // Makes `connection` the writer. kPermissionDenied: it has been displaced. kUnavailable: the
  // client must show that it is alive, by repeating the write on a new connection.
  Task<Status> elect_writer(Connection& connection);

  // Increases whenever the writer changes.
  uint64_t get_term() const { return term_; }

  bool is_idle() const { return claims_.empty(); }

 private:
  Task<> claim_attachment(ClientId client, Future<Status> result);

  Volume& volume_;
  IntrusiveList<Connection> connections_;
  uint64_t last_serial_ = 0;
  uint64_t disconnect_count_ = 0;
  uint64_t writer_serial_ = 0;  // 0 until a connection of the writing client has written.
  uint64_t term_ = 0;
  bool may_writer_have_reconnected_ = false;
  Semaphore claim_lock_{1};
  TaskScope claims_;  // A claim outlives its connection, so its outcome is always known.
};

}  // namespace caldera
