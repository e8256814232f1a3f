#pragma once

#include "base/write_id.h"
#include "nbd/client.h"
#include "nbd/connector.h"
#include "runtime/semaphore.h"

namespace caldera::nbd {

struct ConnectTimeouts {
  Duration first_connection;
  std::optional<Duration> reconnection;  // Absent: unlimited.
};

// The server's identifiers for a client of a shared disk. Both are 0 before its first connection.
struct SenderIds {
  uint64_t sender_id = 0;  // See WriteId.
  uint64_t connection_id = 0;
};

constexpr uint64_t make_write_cookie(uint64_t sequence, uint64_t slot) {
  return kMinExplicitCookie + sequence * WriteId::kSlotCount + slot;
}

// The commands that a client supports.
enum class ClientPurpose { kAllRequests, kReads, kBlockStatus };

// For a client that acts on behalf of a relay's guest.
struct GuestOptions {
  std::optional<uint64_t> instance_id;  // Each connection sends it in Command::kIdentifyInstance.
  // If set, the client follows its volume to other gateways. It needs `instance_id`.
  std::optional<KnownGateways> gateways;
  // Once it returns true, a modification or an acquisition fails with kIo instead of being sent.
  std::function<bool()> has_closed;
  // If it returns true, a connection to an exclusive disk also sends Command::kRegisterInstance.
  // The instance must then be released.
  std::function<bool()> prepare_registration;
  ClientPurpose purpose = ClientPurpose::kAllRequests;

  // For a client of a shared disk that continues the modifications of an earlier process.
  SenderIds sender;
  std::function<void(SenderIds)> store_sender;  // Called before a connection sends a modification.
  // Covers the modifications that call() has not been given yet. See get_base_version().
  std::function<uint64_t()> get_min_base_version;
};

// An NBD client that replaces a connection that has failed or fallen silent, and resends the
// unanswered requests. The server must acknowledge only durable writes, and must fence a connection
// once a newer one has written or, on a shared disk, has named it, as a gateway does. Overlapping
// modifications are sent one at a time, because resending several could reverse an order that a
// reader has already seen. On a shared disk, the server recognizes a resent one by its WriteId.
class ReconnectingClient {
 public:
  // Fails with kPermissionDenied if the server has revoked the export, and otherwise retries until
  // the timeout, after which the error is kUnavailable.
  static Task<Result<std::unique_ptr<ReconnectingClient>>> connect(Network& network, Uri uri,
                                                                   TlsStarter start_tls,
                                                                   ConnectTimeouts timeouts,
                                                                   GuestOptions guest = {});

  // These describe the export as it was at the first connection.
  uint64_t get_size() const { return descriptor_.size; }
  bool has_flag(uint16_t flag) const { return (descriptor_.flags & flag) != 0; }

  // As of the last connection, acquisition or modification that a gateway has answered.
  bool is_fenced() const { return is_fenced_; }

  // As of the last connection. A gateway of release 0.3.0 takes all guests of a URI for one.
  bool distinguishes_guests() const { return distinguishes_guests_; }

  // As of the last connection.
  bool has_multiple_guests() const { return description_.ends_with(kMultipleGuestsSuffix); }

  // Whether the server sends heartbeats, but has stopped reading behind a modification, and not
  // because of a rate limit.
  bool is_blocked_by_writes() const;

  // Precedes every modification that has not been sent yet.
  uint64_t get_base_version() const { return base_version_; }

  // Call it before each modification of a shared disk. With an outdated base version, the eviction
  // of write records that precede the modification would fail its resend.
  Task<> refresh_base_version();

  // Like Client::call(). If it has to reconnect, it can also fail like connect(). If an earlier
  // attempt may have applied a modification, kPermissionDenied becomes kIo. If `wait_for_space` is
  // set, it is awaited after each kNoSpace, and the request is then repeated with the same WriteId.
  // A caller assigns the `cookie` of all of its modifications, or of none.
  Task<Result<Buffer>> call(Command command, uint64_t offset, uint32_t length, Buffer data = {},
                            std::function<Task<>()> wait_for_space = {},
                            std::optional<uint64_t> cookie = {}, bool is_continuation = false);

  // Waits until the guest's instance owns the disk. Fails with kPermissionDenied if it is fenced.
  // With `has_been_fenced`, it also fails unless the cluster stores fences, and so has removed it.
  Task<Status> acquire_ownership(bool has_been_fenced = false);

  // Succeeds once the instance is durably neither the owner nor a waiter.
  Task<Status> release_ownership();

  // Sends DISC if there is a connection, and waits until that has ended. No call may follow.
  Task<> disconnect();

  // Replaces each failed connection without waiting for a request, until that fails. It also
  // keeps the known gateways current, and replaces a forwarded connection with one to the holder.
  Task<> maintain_connection();

 private:
  struct Modification : ListHook {
    uint64_t offset = 0;
    uint64_t end = 0;
    uint64_t base_version = 0;  // A value of `base_version_` from before any attempt was applied.
  };

  ReconnectingClient(Network& network, Uri uri, TlsStarter start_tls, ConnectTimeouts timeouts,
                     GuestOptions guest);

  // Like call(), but returns nullopt if the connection fails before the reply.
  Task<std::optional<Result<Buffer>>> attempt_call(Command command, uint64_t offset,
                                                   uint32_t length, Buffer data,
                                                   std::optional<uint64_t> cookie,
                                                   bool is_continuation = false);
  // Reconnects if there is no connection. Fails like connect().
  Task<Status> ensure_connection();
  Task<Status> identify_instance(Client& client, uint64_t instance_id);
  Task<Status> register_instance(Client& client) const;
  uint64_t get_min_base_version() const;
  uint64_t allocate_cookie();
  bool overlaps_earlier_modification(const Modification& modification) const;
  Task<Result<Connector::Connection>> open_connection();
  Task<Status> prepare_connection(Client& client);
  void drop_connection(const Error& error);
  void replace_connection(Connector::Connection replacement, std::string reason);
  Task<> follow_holder();
  Task<> send_probe();
  Task<> detect_silence();
  Task<> find_replacement();
  void record_silence_timeout();

  Connector connector_;
  std::optional<Duration> reconnection_timeout_;
  GuestOptions guest_;
  bool is_fenced_ = false;
  bool distinguishes_guests_ = true;
  ExportDescriptor descriptor_{};
  std::string description_;
  Connector::Connection connection_;  // Its client is null while disconnected.
  uint64_t dropped_connection_count_ = 0;
  std::optional<Connector::Connection> replacement_;  // For ensure_connection().
  IntrusiveList<Modification> modifications_;         // The unanswered ones, oldest first.
  WaitQueue modification_ended_;
  uint64_t base_version_ = 0;  // The last reply to Command::kExchangeBaseVersion.
  Instant base_version_time_;
  Semaphore base_version_lock_{1};
  uint64_t last_sequence_ = 0;
  uint64_t slot_count_ = 0;
  std::vector<uint64_t> free_slots_;
  Semaphore connect_lock_{1};
  Instant connect_deadline_;
  Instant next_attempt_time_;
  Duration silence_{};    // Of `connection_`, which has neither replied nor accepted any data.
  Duration probe_age_{};  // Of a probe that is unanswered, although other replies arrive.
  bool is_server_isolated_ = false;  // The last probe has got EAGAIN.
  size_t silence_timeout_count_ = 0;
  Instant silence_reset_time_;
  WaitQueue request_sent_;
  TaskScope detector_;
};

}  // namespace caldera::nbd
