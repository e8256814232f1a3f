#pragma once

#include <memory>
#include <optional>

#include "base/hash_map.h"
#include "nbd/handshake.h"
#include "nbd/route.h"
#include "nbd/uri.h"
#include "nbd/wire.h"
#include "runtime/task_scope.h"
#include "runtime/tls_starter.h"

namespace caldera::nbd {

// The Error::detail of an export that the server has refused with ERR_POLICY.
inline constexpr std::string_view kRefusedByPolicy = "ERR_POLICY";
// The same for any option and ERR_TLS_REQD.
inline constexpr std::string_view kRefusedWithoutTls = "ERR_TLS_REQD";

inline constexpr uint64_t kMinExplicitCookie = uint64_t{1} << 63;

struct ExportInfo {
  ExportDescriptor descriptor{};
  std::string description;
  std::optional<Route> route;
  std::string serial;                 // Empty unless the handshake has requested it.
  bool has_rate_limit_hints = false;  // See Extensions.
};

// A connection to any NBD server, with any number of requests in flight. It does not reconnect.
class Client {
 public:
  struct Progress {
    bool has_unanswered_requests = false;
    bool is_retry_requested = false;  // The last reply was EAGAIN.
    uint64_t reply_count = 0;         // With heartbeats, and without EAGAIN.
    uint64_t retry_count = 0;         // Of replies with EAGAIN.
    size_t queued_bytes = 0;
    uint64_t throttled_heartbeat_count = 0;
  };

  // Fails with kNotFound and the server's message if it refuses the export. `start_tls` is
  // required for a `uri` that uses TLS, and is otherwise ignored.
  static Task<Result<std::unique_ptr<Client>>> connect(Network& network, Uri uri,
                                                       TlsStarter start_tls = {});

  // The same, on a result of connect_to_server().
  static Task<Result<std::unique_ptr<Client>>> open_export(std::unique_ptr<Stream> stream,
                                                           Handshake handshake);

  // Fails like connect(), but does not enter the transmission phase.
  static Task<Result<ExportInfo>> query_export(Network& network, Uri uri, TlsStarter start_tls);

  Client(std::unique_ptr<Stream> stream, ExportInfo info);

  const ExportInfo& get_info() const { return info_; }
  const ExportDescriptor& get_descriptor() const { return info_.descriptor; }
  const std::string& get_description() const { return info_.description; }
  uint64_t get_size() const { return info_.descriptor.size; }
  bool has_flag(uint16_t flag) const { return (info_.descriptor.flags & flag) != 0; }

  // Sends a request, with `data` for a write, and returns the data of a read, or the
  // ExtentDescriptors of kBlockStatus, which is the only structured reply that it accepts. Error
  // replies become kPermissionDenied, kNoSpace, kInvalidArgument, kBusy or kIo. Once the connection
  // has failed, the error is kUnavailable. An `explicit_cookie` must be unique, and at least
  // kMinExplicitCookie. `is_continuation` sets kCommandContinuation if the server accepts that.
  Task<Result<Buffer>> call(Command command, uint64_t offset, uint32_t length, Buffer data = {},
                            std::optional<uint64_t> explicit_cookie = {},
                            bool is_continuation = false);

  // Sends DISC, and resumes once the server has closed the connection.
  Task<> disconnect();

  Progress get_progress() const;
  bool has_failed() const { return failure_.has_value(); }

  // Resumes once the connection has failed or has been aborted.
  Task<> wait_for_failure();

  // Makes all current and later calls fail with kUnavailable and `message`.
  void abort(std::string message);

 private:
  struct Call {
    std::optional<Result<Buffer>> result;
    WaitQueue finished;
  };

  struct SentRequest {
    Call* call;  // Null if the call was cancelled.
    uint32_t reply_length;
  };

  void fail_calls(std::string message);
  Task<Status> receive_chunk(SimpleReplyHeader start, Result<Buffer>& result);
  Task<> run_receiver();
  Task<Status> receive_replies();  // Returns only an error.

  std::unique_ptr<Stream> stream_;
  ExportInfo info_;
  uint64_t next_cookie_ = kHeartbeatCookie + 1;
  uint64_t reply_count_ = 0;
  uint64_t retry_count_ = 0;
  uint64_t throttled_heartbeat_count_ = 0;
  bool is_retry_requested_ = false;
  HashMap<uint64_t, SentRequest> sent_requests_;
  std::optional<Error> failure_;
  WaitQueue failed_;
  TaskScope receiver_;
};

}  // namespace caldera::nbd
