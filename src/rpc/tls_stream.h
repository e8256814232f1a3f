#pragma once

#include <openssl/ssl.h>

#include <memory>
#include <mutex>
#include <optional>

#include "rpc/openssl_support.h"
#include "runtime/network.h"
#include "runtime/task_scope.h"

namespace caldera::uring {
class SocketStream;
}

namespace caldera::rpc {

struct TlsPeers;

// One TLS connection over another Stream. See TlsNetwork.
class TlsStream final : public Stream, public ListHook {
 public:
  enum class Side { kClient, kServer };

  // With `peers`, the stream checks the identity of its peer, and cannot be detached. The peer's
  // certificate must name `peer_host`, if that is set.
  TlsStream(SSL_CTX& context, Side side, std::unique_ptr<Stream> transport,
            std::shared_ptr<TlsPeers> peers = nullptr,
            const std::optional<std::string>& peer_host = {});
  ~TlsStream() override;

  void notify_when_readable(Runnable& reader) override { transport_->notify_when_readable(reader); }
  size_t get_queued_bytes() const override;
  bool is_output_acknowledged() const override { return transport_->is_output_acknowledged(); }
  PeerState get_peer_state() const override { return transport_->get_peer_state(); }
  bool is_closed_by_peer() const override { return transport_->is_closed_by_peer(); }
  uint32_t count_lost_packets() const override { return transport_->count_lost_packets(); }
  void enable_abortive_close() override { transport_->enable_abortive_close(); }
  Task<> wait_writable(size_t queued_bytes_limit) override;
  Task<> end_output() override;
  std::string get_peer_name() const override { return transport_->get_peer_name(); }
  Identity get_peer_identity() const override { return peer_identity_.value(); }
  void require_peer_role(RoleSet roles) override;

  // Ends the stream if its peer is revoked, or has none of the required roles.
  void disconnect_refused_peer();

 private:
  using SslPointer = std::unique_ptr<SSL, OpensslDeleter<SSL_free>>;
  using Encoder = std::move_only_function<bool(std::span<const Buffer>, std::string&)>;

  // Shared with a worker that encrypts with `ssl_`. `mutex` guards `stream`, and its `ssl_`,
  // `record_count_` and `worker_output_` for as long as the transport has offloaded output.
  struct WorkerAccess {
    std::mutex mutex;
    TlsStream* stream = nullptr;  // Null after its destruction.
  };

  // Continues the established connection `ssl`, which has sent `record_count` records.
  TlsStream(SslPointer ssl, uint64_t record_count, std::unique_ptr<Stream> transport);

  Result<size_t> receive_bytes(MutableByteSpan destination) override;
  void send_output() override;
  Task<Result<DetachedStream>> detach_connection() override;

  // The BIO through which OpenSSL reaches `transport_`.
  static const BIO_METHOD* get_bio_method();
  size_t read_ciphertext(MutableByteSpan destination);

  static int verify_certificate(int is_valid, X509_STORE_CTX* store);
  Status check_peer(Identity identity) const;

  void advance_handshake();
  void encrypt_record();
  bool write_record(ByteSpan record);
  Encoder create_encoder();
  static bool encrypt_on_worker(const std::shared_ptr<WorkerAccess>& access,
                                std::span<const Buffer> plaintext, std::string& ciphertext);
  Task<> resume_output_when_writable(size_t queued_bytes_limit);
  void set_failure(Error error);
  void abort_stream(Error error);

  std::unique_ptr<Stream> transport_;
  uring::SocketStream* socket_;  // `transport_`, if it has that type.
  SslPointer ssl_;
  std::shared_ptr<WorkerAccess> worker_access_;
  std::string* worker_output_ = nullptr;  // Receives the output of `ssl_` in place of `transport_`.
  std::shared_ptr<TlsPeers> peers_;
  std::optional<Identity> peer_identity_;
  RoleSet allowed_peer_roles_ = kAnyRole;
  bool is_established_ = false;
  std::optional<Error> failure_;

  // Whether the current OpenSSL call stopped because the transport had no bytes. Unlike
  // SSL_get_error(), this does not depend on the thread's error queue being empty.
  bool needs_input_ = false;

  bool may_hold_plaintext_ = true;  // Cheaper than SSL_pending().

  uint64_t record_count_ = 0;

  WaitQueue output_progress_;
  TaskScope output_resumer_;
};

// What the streams of one TlsNetwork share.
struct TlsPeers {
  Revocations revocations;
  IntrusiveList<TlsStream> streams;
};

}  // namespace caldera::rpc
