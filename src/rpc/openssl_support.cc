#include "rpc/openssl_support.h"

#include <openssl/err.h>
#include <openssl/pem.h>

#include <array>

namespace caldera::rpc {
namespace {

BioPointer open_text(const std::string& text) {
  return BioPointer(BIO_new_mem_buf(text.c_str(), -1));
}

KeyPointer parse_private_key(const std::string& text) {
  // The default callback would prompt on the terminal for the password of an encrypted key.
  pem_password_cb* const refuse_password = [](char*, int, int, void*) { return -1; };
  return KeyPointer(
      PEM_read_bio_PrivateKey(open_text(text).get(), nullptr, refuse_password, nullptr));
}

}  // namespace

std::unexpected<Error> take_openssl_error(ErrorCode code, std::string_view operation) {
  const char* reason = ERR_reason_error_string(ERR_peek_last_error());
  ERR_clear_error();
  return make_error(code, "{}: {}", operation, reason != nullptr ? reason : "no reason reported");
}

CertificatePointer parse_certificate(const std::string& text) {
  return CertificatePointer(PEM_read_bio_X509(open_text(text).get(), nullptr, nullptr, nullptr));
}

Result<Identity> read_identity(const X509& certificate) {
  Identity identity;
  const ASN1_INTEGER* const serial = X509_get0_serialNumber(&certificate);
  for (const uint8_t byte : std::span(ASN1_STRING_get0_data(serial), ASN1_STRING_length(serial))) {
    identity.serial_number = identity.serial_number << 8 | byte;
  }
  std::array<char, ub_organization_unit_name + 1> text{};
  X509_NAME_get_text_by_NID(X509_get_subject_name(&certificate), NID_organizationalUnitName,
                            text.data(), text.size());
  if (const std::string_view unit = text.data(); unit.starts_with(kRolePrefix)) {
    ASSIGN_OR_RETURN(identity.role, parse_role(unit.substr(kRolePrefix.size())));
  }
  return identity;
}

Result<ParsedCredentials> parse_credentials(const Credentials& credentials) {
  ParsedCredentials parsed{parse_private_key(credentials.private_key),
                           parse_certificate(credentials.certificate),
                           parse_certificate(credentials.authority_certificate)};
  if (!parsed.private_key || !parsed.certificate || !parsed.authority_certificate) {
    return take_openssl_error(ErrorCode::kInvalidArgument,
                              "expected a private key and two certificates in PEM format");
  }
  if (X509_check_private_key(parsed.certificate.get(), parsed.private_key.get()) != 1) {
    return take_openssl_error(ErrorCode::kInvalidArgument,
                              "private_key does not match certificate");
  }
  EVP_PKEY* authority_key = X509_get0_pubkey(parsed.authority_certificate.get());
  if (X509_verify(parsed.certificate.get(), authority_key) != 1) {
    return take_openssl_error(ErrorCode::kInvalidArgument,
                              "certificate is not signed by authority_certificate");
  }
  return parsed;
}

}  // namespace caldera::rpc
