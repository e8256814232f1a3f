#include "rpc/tls_network.h"

#include <openssl/ssl.h>

#include <array>

#include "rpc/gcm_provider.h"
#include "rpc/openssl_support.h"
#include "rpc/tls_stream.h"

namespace caldera::rpc {
namespace {

constexpr const char* kCipherSuites =
    "TLS_AES_128_GCM_SHA256:TLS_AES_256_GCM_SHA384:TLS_CHACHA20_POLY1305_SHA256";

// TLS 1.2 has no key update, so it gets the one cipher that has no practical record limit.
constexpr const char* kTls12CipherSuites = "ECDHE-ECDSA-CHACHA20-POLY1305";

// In order of preference. A host's default may start with P-384, which OpenSSL 3.0 computes in
// generic code. That would triple the CPU time of a handshake.
constexpr const char* kKeyExchangeGroups = "X25519:P-256:P-384:P-521";

// The versions of the RPC protocol in ALPN's wire format, preferred first. A release lists the
// previous version too, so that nodes can be upgraded one at a time. Version 1 is the exception.
constexpr std::array<unsigned char, 10> kProtocolVersions{9,   'c', 'a', 'l', 'd',
                                                          'e', 'r', 'a', '/', '2'};

int select_protocol_version(SSL* /*connection*/, const unsigned char** selected,
                            unsigned char* selected_size, const unsigned char* offered,
                            unsigned offered_size, void* /*argument*/) {
  if (SSL_select_next_proto(const_cast<unsigned char**>(selected), selected_size,
                            kProtocolVersions.data(), kProtocolVersions.size(), offered,
                            offered_size) == OPENSSL_NPN_NEGOTIATED) {
    return SSL_TLSEXT_ERR_OK;
  }
  return SSL_TLSEXT_ERR_ALERT_FATAL;  // The client reports "no application protocol".
}

class TlsListener final : public Listener {
 public:
  TlsListener(std::unique_ptr<Listener> transport, std::shared_ptr<SSL_CTX> context,
              std::shared_ptr<TlsPeers> peers)
      : transport_(std::move(transport)), context_(std::move(context)), peers_(std::move(peers)) {}

  Task<Result<std::unique_ptr<Stream>>> accept() override {
    CO_ASSIGN_OR_RETURN(std::unique_ptr<Stream> stream, co_await transport_->accept());
    co_return std::make_unique<TlsStream>(*context_, TlsStream::Side::kServer, std::move(stream),
                                          peers_);
  }

  Address get_address() const override { return transport_->get_address(); }

 private:
  std::unique_ptr<Listener> transport_;
  std::shared_ptr<SSL_CTX> context_;
  std::shared_ptr<TlsPeers> peers_;
};

bool configure_context(SSL_CTX* context, const ParsedCredentials& credentials) {
  SSL_CTX_set_verify(context, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  SSL_CTX_clear_options(context, SSL_OP_ENABLE_MIDDLEBOX_COMPAT);
  // OpenSSL's read-ahead stays off: it moves all buffered input for every record, and the
  // transport already reads ahead. An idle connection frees its record buffers.
  SSL_CTX_set_mode(context, SSL_MODE_RELEASE_BUFFERS | SSL_MODE_NO_AUTO_CHAIN);
  return SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION) == 1 &&
         SSL_CTX_set_ciphersuites(context, kCipherSuites) == 1 &&
         SSL_CTX_set1_groups_list(context, kKeyExchangeGroups) == 1 &&
         SSL_CTX_set_num_tickets(context, 0) == 1 &&
         (!credentials.certificate ||
          (SSL_CTX_use_certificate(context, credentials.certificate.get()) == 1 &&
           SSL_CTX_use_PrivateKey(context, credentials.private_key.get()) == 1)) &&
         X509_STORE_add_cert(SSL_CTX_get_cert_store(context),
                             credentials.authority_certificate.get()) == 1;
}

Result<std::shared_ptr<SSL_CTX>> create_context(const ParsedCredentials& credentials,
                                                ClientCertificates client_certificates) {
  std::shared_ptr<SSL_CTX> context(SSL_CTX_new_ex(nullptr, load_gcm_provider(), TLS_method()),
                                   SSL_CTX_free);
  if (!context || !configure_context(context.get(), credentials)) {
    return take_openssl_error(ErrorCode::kInvalidArgument, "configure TLS");
  }
  if (client_certificates == ClientCertificates::kNotRequested) {
    SSL_CTX_set_verify(context.get(), SSL_VERIFY_NONE, nullptr);
  } else {
    SSL_CTX_set_alpn_select_cb(context.get(), select_protocol_version, nullptr);
    if (SSL_CTX_set_alpn_protos(context.get(), kProtocolVersions.data(),
                                kProtocolVersions.size()) != 0) {
      return take_openssl_error(ErrorCode::kInvalidArgument, "configure ALPN");
    }
  }
  return context;
}

}  // namespace

Result<TlsStarter> create_server_tls_starter(const Credentials& credentials) {
  ASSIGN_OR_RETURN(const ParsedCredentials parsed, parse_credentials(credentials));
  ASSIGN_OR_RETURN(auto context, create_context(parsed, ClientCertificates::kNotRequested));
  SSL_CTX_set_options(context.get(), SSL_OP_NO_TICKET | SSL_OP_NO_RENEGOTIATION);
  if (SSL_CTX_set_min_proto_version(context.get(), TLS1_2_VERSION) != 1 ||
      SSL_CTX_set_cipher_list(context.get(), kTls12CipherSuites) != 1) {
    return take_openssl_error(ErrorCode::kInvalidArgument, "configure TLS 1.2");
  }
  return [context](std::unique_ptr<Stream> transport, const TlsServerRequirements& /*server*/) {
    return std::make_unique<TlsStream>(*context, TlsStream::Side::kServer, std::move(transport));
  };
}

Result<TlsStarter> create_client_tls_starter(const std::string& authority_certificate) {
  const ParsedCredentials parsed{.authority_certificate = parse_certificate(authority_certificate)};
  if (!parsed.authority_certificate) {
    return take_openssl_error(ErrorCode::kInvalidArgument, "parse authority_certificate");
  }
  ASSIGN_OR_RETURN(auto context, create_context(parsed, ClientCertificates::kRequired));
  return [context](std::unique_ptr<Stream> transport, const TlsServerRequirements& server) {
    auto stream =
        std::make_unique<TlsStream>(*context, TlsStream::Side::kClient, std::move(transport),
                                    std::make_shared<TlsPeers>(server.revocations), server.host);
    stream->require_peer_role(kPrivilegedRoles | to_role_set(Role::kGateway));
    return stream;
  };
}

Result<std::unique_ptr<TlsNetwork>> TlsNetwork::create(Network& transport,
                                                       const Credentials& credentials,
                                                       ClientCertificates client_certificates) {
  ASSIGN_OR_RETURN(const ParsedCredentials parsed, parse_credentials(credentials));
  ASSIGN_OR_RETURN(auto context, create_context(parsed, client_certificates));
  return std::unique_ptr<TlsNetwork>(
      new TlsNetwork(transport, std::move(context), std::make_shared<TlsPeers>()));
}

void TlsNetwork::disconnect_revoked_peers() {
  peers_->revocations = get_revocations();
  for (TlsStream& stream : peers_->streams) {
    stream.disconnect_refused_peer();
  }
}

Result<std::unique_ptr<Listener>> TlsNetwork::listen(const Address& address) {
  ASSIGN_OR_RETURN(std::unique_ptr<Listener> listener, transport_.listen(address));
  return std::make_unique<TlsListener>(std::move(listener), context_, peers_);
}

Task<Result<std::unique_ptr<Stream>>> TlsNetwork::connect(Address address) {
  CALDERA_ASSERT(SSL_CTX_get_verify_mode(context_.get()) != SSL_VERIFY_NONE);
  CO_ASSIGN_OR_RETURN(std::unique_ptr<Stream> stream,
                      co_await transport_.connect(std::move(address)));
  co_return std::make_unique<TlsStream>(*context_, TlsStream::Side::kClient, std::move(stream),
                                        peers_);
}

}  // namespace caldera::rpc
