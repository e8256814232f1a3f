#include "rpc/tls_stream.h"

#include <openssl/err.h>

#include <algorithm>

#include "base/units.h"
#include "rpc/error_details.h"
#include "runtime/uring/socket_stream.h"

namespace caldera::rpc {
namespace {

constexpr size_t kRecordSize = SSL3_RT_MAX_PLAIN_LENGTH;

// Encryption runs only this far ahead of the transport, so that ciphertext stays in the CPU cache.
constexpr size_t kMaxTransportQueueBytes = 512 * kKiB;

// Far below the limit of 2^24.5 records for one AES-GCM key, which OpenSSL does not enforce.
constexpr uint64_t kRecordsPerKey = 65536;

// Sends the update at once, because SSL_shutdown() fails while one is pending.
bool update_key(SSL* ssl) {
  return SSL_version(ssl) < TLS1_3_VERSION ||
         (SSL_key_update(ssl, SSL_KEY_UPDATE_NOT_REQUESTED) == 1 && SSL_do_handshake(ssl) == 1);
}

Error take_read_error() {
  const bool is_revoked =
      ERR_GET_REASON(ERR_peek_last_error()) == SSL_R_SSLV3_ALERT_CERTIFICATE_REVOKED;
  return (is_revoked ? take_openssl_error(ErrorCode::kPermissionDenied,
                                          "these credentials have been revoked")
                     : take_openssl_error(ErrorCode::kUnavailable, "TLS read failed"))
      .error();
}

}  // namespace

TlsStream::TlsStream(SSL_CTX& context, Side side, std::unique_ptr<Stream> transport,
                     std::shared_ptr<TlsPeers> peers, const std::optional<std::string>& peer_host)
    : transport_(std::move(transport)),
      socket_(dynamic_cast<uring::SocketStream*>(transport_.get())),
      ssl_(SSL_new(&context)),
      peers_(std::move(peers)) {
  BIO* bio = BIO_new(get_bio_method());
  CALDERA_ASSERT(ssl_ != nullptr && bio != nullptr);
  BIO_set_data(bio, this);
  BIO_set_init(bio, 1);
  SSL_set_bio(ssl_.get(), bio, bio);
  if (peers_) {
    peers_->streams.push_back(*this);
    SSL_set_verify(ssl_.get(), SSL_get_verify_mode(ssl_.get()), verify_certificate);
  }
  if (peer_host && (peer_host->empty() || SSL_set1_host(ssl_.get(), peer_host->c_str()) != 1)) {
    set_failure(take_openssl_error(ErrorCode::kInvalidArgument, "set peer_host").error());
    return;
  }
  if (side == Side::kClient) {
    SSL_set_connect_state(ssl_.get());
  } else {
    SSL_set_accept_state(ssl_.get());
  }
  advance_handshake();
}

TlsStream::TlsStream(SslPointer ssl, uint64_t record_count, std::unique_ptr<Stream> transport)
    : transport_(std::move(transport)),
      socket_(dynamic_cast<uring::SocketStream*>(transport_.get())),
      ssl_(std::move(ssl)),
      is_established_(true),
      record_count_(record_count) {
  BIO_set_data(SSL_get_rbio(ssl_.get()), this);
}

TlsStream::~TlsStream() {
  if (worker_access_) {
    const std::scoped_lock lock(worker_access_->mutex);
    worker_access_->stream = nullptr;
  }
}

const BIO_METHOD* TlsStream::get_bio_method() {
  static const BIO_METHOD* const method = [] {
    BIO_METHOD* result = BIO_meth_new(BIO_TYPE_SOURCE_SINK, "caldera stream");
    BIO_meth_set_read_ex(result, [](BIO* bio, char* data, size_t length, size_t* read_count) {
      auto& stream = *static_cast<TlsStream*>(BIO_get_data(bio));
      *read_count = stream.read_ciphertext(std::as_writable_bytes(std::span(data, length)));
      BIO_set_retry_read(bio);  // A failure of the transport is reported through `failure_`.
      return *read_count > 0 ? 1 : 0;
    });
    BIO_meth_set_write_ex(result, [](BIO* bio, const char* data, size_t length, size_t* written) {
      const auto& stream = *static_cast<TlsStream*>(BIO_get_data(bio));
      if (stream.worker_output_ != nullptr) {
        stream.worker_output_->append(data, length);
      } else {
        copy_bytes(to_bytes({data, length}), stream.transport_->append_output(length));
      }
      *written = length;
      return 1;
    });
    BIO_meth_set_ctrl(
        result, [](BIO*, int command, long, void*) { return command == BIO_CTRL_FLUSH ? 1L : 0L; });
    return result;
  }();
  return method;
}

Result<size_t> TlsStream::receive_bytes(MutableByteSpan destination) {
  if (!is_established_ && !failure_) {
    advance_handshake();
  }
  size_t byte_count = 0;
  if (is_established_ && !failure_) {
    // Without read-ahead, OpenSSL holds no complete record that it has not decrypted.
    if (!std::exchange(may_hold_plaintext_, false)) {
      if (const Result<ByteSpan> input = transport_->peek_input(); input && input->empty()) {
        return 0;
      }
    }
    needs_input_ = false;
    std::unique_lock<std::mutex> lock;
    if (worker_access_) {
      lock = std::unique_lock(worker_access_->mutex);
    }
    if (SSL_read_ex(ssl_.get(), destination.data(), destination.size(), &byte_count) == 1) {
      may_hold_plaintext_ = byte_count == destination.size();
      return byte_count;
    }
    if (!needs_input_) {
      if (SSL_get_error(ssl_.get(), 0) == SSL_ERROR_ZERO_RETURN) {  // Output may continue.
        return make_error(ErrorCode::kUnavailable, "the peer closed the TLS session");
      }
      set_failure(take_read_error());
      transport_->flush();  // The alert that gives the peer the reason.
    }
  }
  if (failure_) {
    return std::unexpected(*failure_);
  }
  return 0;
}

size_t TlsStream::get_queued_bytes() const {
  return Stream::get_queued_bytes() + transport_->get_queued_bytes();
}

Task<> TlsStream::wait_writable(size_t queued_bytes_limit) {
  while (!failure_ && get_output().get_size() > queued_bytes_limit) {
    co_await output_progress_.wait();
  }
  if (!failure_) {
    co_await transport_->wait_writable(queued_bytes_limit - get_output().get_size());
  }
}

Task<> TlsStream::end_output() {
  co_await wait_writable(0);
  if (is_established_ && !failure_ && SSL_shutdown(ssl_.get()) < 0) {
    set_failure(take_openssl_error(ErrorCode::kUnavailable, "TLS shutdown failed").error());
  }
  co_await transport_->end_output();
}

Task<Result<DetachedStream>> TlsStream::detach_connection() {
  CALDERA_ASSERT(peers_ == nullptr);
  if (!is_established_) {
    co_return make_error(ErrorCode::kUnavailable, "the TLS handshake with {} is incomplete",
                         get_peer_name());
  }
  co_await wait_writable(0);
  if (failure_) {
    co_return std::unexpected(*failure_);
  }
  CO_ASSIGN_OR_RETURN(DetachedStream transport, co_await transport_->detach());
  // `ssl_` holds any input that was received and not yet read.
  co_return [ssl = std::move(ssl_), record_count = record_count_,
             transport = std::move(transport)](Network& network) mutable {
    return std::unique_ptr<Stream>(new TlsStream(std::move(ssl), record_count, transport(network)));
  };
}

size_t TlsStream::read_ciphertext(MutableByteSpan destination) {
  const Result<size_t> byte_count = transport_->read_available(destination);
  if (!byte_count) {
    set_failure(byte_count.error());
  }
  needs_input_ = byte_count && *byte_count == 0;
  return byte_count.value_or(0);
}

void TlsStream::require_peer_role(RoleSet roles) {
  allowed_peer_roles_ &= roles;
  disconnect_refused_peer();
}

void TlsStream::disconnect_refused_peer() {
  if (peer_identity_ && !failure_) {
    if (Status status = check_peer(*peer_identity_); !status) {
      abort_stream(std::move(status).error());
    }
  }
}

// A refusal during the handshake sends an alert, from which the peer learns the reason.
int TlsStream::verify_certificate(int is_valid, X509_STORE_CTX* store) {
  if (is_valid == 0 || X509_STORE_CTX_get_error_depth(store) != 0) {
    return is_valid;
  }
  const auto* const ssl =
      static_cast<SSL*>(X509_STORE_CTX_get_ex_data(store, SSL_get_ex_data_X509_STORE_CTX_idx()));
  auto& stream = *static_cast<TlsStream*>(BIO_get_data(SSL_get_rbio(ssl)));
  const Result<Identity> identity = read_identity(*X509_STORE_CTX_get0_cert(store));
  const Status status = identity ? stream.check_peer(*identity) : std::unexpected(identity.error());
  if (!status) {
    const bool is_revoked = identity && stream.peers_->revocations.contains(*identity);
    X509_STORE_CTX_set_error(store,
                             is_revoked ? X509_V_ERR_CERT_REVOKED : X509_V_ERR_INVALID_PURPOSE);
    stream.set_failure({ErrorCode::kUnavailable, status.error().message});
    return 0;
  }
  stream.peer_identity_ = *identity;
  return 1;
}

Status TlsStream::check_peer(Identity identity) const {
  if (peers_->revocations.contains(identity)) {
    return make_error(ErrorCode::kUnavailable, "the peer's credentials have been revoked");
  }
  if ((allowed_peer_roles_ & to_role_set(identity.role)) == 0) {
    return make_error(ErrorCode::kUnavailable, "the peer's role {} may not serve the request",
                      format_role(identity.role));
  }
  return {};
}

void TlsStream::advance_handshake() {
  needs_input_ = false;
  is_established_ = SSL_do_handshake(ssl_.get()) == 1;
  transport_->flush();
  if (is_established_) {
    request_flush();
  } else if (ERR_GET_REASON(ERR_peek_last_error()) == SSL_R_TLSV1_ALERT_NO_APPLICATION_PROTOCOL) {
    set_failure(take_openssl_error(ErrorCode::kUnsupported, "the peer runs an incompatible release")
                    .error());
  } else if (SSL_get_verify_result(ssl_.get()) == X509_V_ERR_HOSTNAME_MISMATCH ||
             SSL_get_verify_result(ssl_.get()) == X509_V_ERR_IP_ADDRESS_MISMATCH) {
    set_failure(take_openssl_error(ErrorCode::kPermissionDenied,
                                   "the peer's certificate does not name its host: see 'caldera "
                                   "credentials create --hosts'")
                    .error());
  } else if (peers_ && SSL_get_verify_result(ssl_.get()) != X509_V_OK) {
    set_failure(take_openssl_error(ErrorCode::kPermissionDenied, kForeignAuthorityMessage).error());
  } else if (!needs_input_) {
    set_failure(take_openssl_error(ErrorCode::kUnavailable, "TLS handshake failed").error());
  }
}

void TlsStream::send_output() {
  if (!is_established_ || !output_resumer_.empty()) {
    return;
  }
  const auto has_plaintext = [this] { return get_output().get_size() > 0 && !failure_; };
  if (socket_ != nullptr && has_plaintext()) {
    if (socket_->get_queued_bytes() == 0 && socket_->should_offload(get_output().get_size())) {
      socket_->offload_output(get_output(), create_encoder());
      output_progress_.notify_all();
    }
    // Records must be encrypted in the order of their sends.
    if (socket_->has_offloaded_output()) {
      if (has_plaintext()) {
        output_resumer_.spawn(resume_output_when_writable(0));
      }
      return;
    }
  }
  while (has_plaintext() && transport_->get_queued_bytes() < kMaxTransportQueueBytes) {
    encrypt_record();
  }
  socket_ != nullptr ? socket_->flush_inline() : transport_->flush();
  output_progress_.notify_all();
  if (has_plaintext()) {
    output_resumer_.spawn(resume_output_when_writable(kMaxTransportQueueBytes / 2));
  }
}

// Each record is as long as possible. One that spans several Buffers is gathered first.
void TlsStream::encrypt_record() {
  OutputQueue& plaintext = get_output();
  const size_t record_size = std::min(plaintext.get_size(), kRecordSize);
  Buffer record = plaintext.get_buffers().front();
  if (record.size() < record_size) {
    record = Buffer::allocate_pooled();
    plaintext.move_prefix(record.get_bytes().first(record_size));
  } else {
    plaintext.remove_prefix(record_size);
  }
  if (!write_record(record.get_bytes().first(record_size))) {
    abort_stream(take_openssl_error(ErrorCode::kUnavailable, "TLS write failed").error());
  }
}

bool TlsStream::write_record(ByteSpan record) {
  size_t written = 0;
  return SSL_write_ex(ssl_.get(), record.data(), record.size(), &written) == 1 &&
         (++record_count_ % kRecordsPerKey != 0 || update_key(ssl_.get()));
}

TlsStream::Encoder TlsStream::create_encoder() {
  if (!worker_access_) {
    worker_access_ = std::make_shared<WorkerAccess>();
    worker_access_->stream = this;
  }
  return std::bind_front(encrypt_on_worker, worker_access_);
}

// It takes the lock for each record, so that the stream's thread can read in between.
bool TlsStream::encrypt_on_worker(const std::shared_ptr<WorkerAccess>& access,
                                  std::span<const Buffer> plaintext, std::string& ciphertext) {
  const auto encrypt = [&](ByteSpan record) {
    const std::scoped_lock lock(access->mutex);
    if (access->stream == nullptr) {
      return false;
    }
    access->stream->worker_output_ = &ciphertext;
    const bool is_written = access->stream->write_record(record);
    access->stream->worker_output_ = nullptr;
    return is_written;
  };
  std::array<std::byte, kRecordSize> gathered;  // NOLINT(*-member-init)
  size_t gathered_size = 0;
  for (const Buffer& buffer : plaintext) {
    for (ByteSpan rest = buffer.get_bytes(); !rest.empty();) {
      ByteSpan record = rest.first(std::min(rest.size(), kRecordSize - gathered_size));
      rest = rest.subspan(record.size());
      if (record.size() < kRecordSize) {
        copy_bytes(record, std::span(gathered).subspan(gathered_size));
        gathered_size = (gathered_size + record.size()) % kRecordSize;
        record = gathered;
      }
      if (gathered_size == 0 && !encrypt(record)) {
        return false;
      }
    }
  }
  return gathered_size == 0 || encrypt(std::span(gathered).first(gathered_size));
}

Task<> TlsStream::resume_output_when_writable(size_t queued_bytes_limit) {
  co_await yield_to_loop();
  co_await transport_->wait_writable(queued_bytes_limit);
  if (transport_->get_queued_bytes() >= kMaxTransportQueueBytes) {
    set_failure({ErrorCode::kUnavailable, "the connection failed while sending"});
  } else {
    request_flush();
  }
}

void TlsStream::set_failure(Error error) {
  if (!failure_) {
    failure_ = std::move(error);
    output_progress_.notify_all();
  }
}

// The peer then closes the connection. That, or any other input, resumes wait_readable().
void TlsStream::abort_stream(Error error) {
  set_failure(std::move(error));
  transport_->flush();
  output_resumer_.spawn(transport_->end_output());
}

}  // namespace caldera::rpc
