// Ownership, errors and PEM parsing for OpenSSL objects.
#pragma once

#include <openssl/evp.h>
#include <openssl/x509.h>

#include <memory>
#include <string>
#include <string_view>

#include "rpc/credentials.h"

namespace caldera::rpc {

template <auto kFreeFunction>
struct OpensslDeleter {
  void operator()(auto* object) const { kFreeFunction(object); }
};

using BioPointer = std::unique_ptr<BIO, OpensslDeleter<BIO_free>>;
using CertificatePointer = std::unique_ptr<X509, OpensslDeleter<X509_free>>;
using KeyPointer = std::unique_ptr<EVP_PKEY, OpensslDeleter<EVP_PKEY_free>>;

// Returns an Error with the latest reason in the thread's OpenSSL error queue, and empties it.
std::unexpected<Error> take_openssl_error(ErrorCode code, std::string_view operation);

// Returns null unless `text` has a certificate in PEM format.
CertificatePointer parse_certificate(const std::string& text);

// The organizational unit of a certificate's subject is this prefix and the name of its role.
inline constexpr std::string_view kRolePrefix = "caldera-";

// Fails with kInvalidArgument for a role of a newer release.
Result<Identity> read_identity(const X509& certificate);

struct ParsedCredentials {
  KeyPointer private_key;
  CertificatePointer certificate;
  CertificatePointer authority_certificate;
};

// Fails with kInvalidArgument unless the key, the certificate and its authority belong together.
Result<ParsedCredentials> parse_credentials(const Credentials& credentials);

}  // namespace caldera::rpc
