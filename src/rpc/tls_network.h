#pragma once

#include <openssl/types.h>

#include <memory>

#include "rpc/credentials.h"
#include "runtime/tls_starter.h"

namespace caldera::rpc {

struct TlsPeers;

// kNotRequested is for listeners whose protocol authenticates its clients, such as HTTPS. Such a
// network must not connect().
enum class ClientCertificates { kRequired, kNotRequested };

// Adds mutually authenticated TLS 1.3 to a Network. A peer is accepted if and only if the same
// authority signed its certificate, and it is not revoked.
//
// connect() and accept() return before the handshake, which proceeds while the Stream is read. No
// application data passes until it succeeds, and read_available() reports its failure.
class TlsNetwork final : public Network {
 public:
  // `transport` must outlive the result. Fails with kInvalidArgument for unusable `credentials`.
  static Result<std::unique_ptr<TlsNetwork>> create(
      Network& transport, const Credentials& credentials,
      ClientCertificates client_certificates = ClientCertificates::kRequired);

  Result<std::unique_ptr<Listener>> listen(const Address& address) override;
  Task<Result<std::unique_ptr<Stream>>> connect(Address address) override;
  void prefetch_address(const Address& address) override { transport_.prefetch_address(address); }

 private:
  TlsNetwork(Network& transport, std::shared_ptr<SSL_CTX> context, std::shared_ptr<TlsPeers> peers)
      : transport_(transport), context_(std::move(context)), peers_(std::move(peers)) {}

  void disconnect_revoked_peers() override;

  Network& transport_;
  std::shared_ptr<SSL_CTX> context_;
  std::shared_ptr<TlsPeers> peers_;
};

// For protocols that start TLS inside a connection. The server requests no certificate, and also
// accepts TLS 1.2, as NBD requires. The client accepts a server that the authority signed, that
// meets its requirements, and whose role may act as a gateway. Both fail with kInvalidArgument for
// unusable PEM text.
Result<TlsStarter> create_server_tls_starter(const Credentials& credentials);
Result<TlsStarter> create_client_tls_starter(const std::string& authority_certificate);

}  // namespace caldera::rpc
