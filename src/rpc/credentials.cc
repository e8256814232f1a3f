#include "rpc/credentials.h"

#include <arpa/inet.h>
#include <fcntl.h>
#include <openssl/pem.h>
#include <openssl/rand.h>
#include <openssl/x509v3.h>

#include <algorithm>
#include <array>
#include <vector>

#include "base/file_descriptor.h"
#include "base/units.h"
#include "rpc/openssl_support.h"

namespace caldera::rpc {
namespace {

constexpr size_t kMaxFileSize = 64 * kKiB;

// Certificates are always valid, so a wrong clock or a missed renewal cannot stop a cluster.
constexpr const char* kValidityStart = "19700101000000Z";
constexpr const char* kValidityEnd = "99991231235959Z";

template <typename WriteFunction>
std::string encode_pem(WriteFunction write_function) {
  const BioPointer output(BIO_new(BIO_s_mem()));
  write_function(output.get());
  char* text = nullptr;
  const size_t length = BIO_get_mem_data(output.get(), &text);
  return {text, length};
}

bool add_extension(X509* certificate, X509* issuer, int identifier, const char* value) {
  X509V3_CTX context{};
  X509V3_set_ctx(&context, issuer, certificate, nullptr, nullptr, 0);
  const std::unique_ptr<X509_EXTENSION, OpensslDeleter<X509_EXTENSION_free>> extension(
      X509V3_EXT_conf_nid(nullptr, &context, identifier, value));
  return extension && X509_add_ext(certificate, extension.get(), -1) == 1;
}

// Adds the extensions that RFC 5280 requires, without which strict clients refuse the certificate.
bool add_required_extensions(X509* certificate, X509* issuer) {
  if (certificate == issuer) {
    return add_extension(certificate, issuer, NID_basic_constraints,
                         "critical,CA:TRUE,pathlen:0") &&
           add_extension(certificate, issuer, NID_key_usage, "critical,keyCertSign") &&
           add_extension(certificate, issuer, NID_subject_key_identifier, "hash");
  }
  return add_extension(certificate, issuer, NID_basic_constraints, "critical,CA:FALSE") &&
         add_extension(certificate, issuer, NID_authority_key_identifier, "keyid,issuer");
}

bool add_subject_field(X509* certificate, const char* field, std::string_view value) {
  return X509_NAME_add_entry_by_txt(X509_get_subject_name(certificate), field, MBSTRING_UTF8,
                                    reinterpret_cast<const unsigned char*>(value.data()),
                                    static_cast<int>(value.size()), -1, 0) == 1;
}

bool set_identity(X509* certificate, const char* name_field, std::string_view name, EVP_PKEY* key) {
  uint64_t serial_number = 0;
  return RAND_bytes(reinterpret_cast<unsigned char*>(&serial_number), sizeof(serial_number)) == 1 &&
         ASN1_INTEGER_set_uint64(X509_get_serialNumber(certificate), serial_number) == 1 &&
         X509_set_version(certificate, X509_VERSION_3) == 1 &&
         ASN1_TIME_set_string_X509(X509_getm_notBefore(certificate), kValidityStart) == 1 &&
         ASN1_TIME_set_string_X509(X509_getm_notAfter(certificate), kValidityEnd) == 1 &&
         add_subject_field(certificate, name_field, name) && X509_set_pubkey(certificate, key) == 1;
}

bool set_role(X509* certificate, Role role) {
  const std::string unit = fmt::format("{}{}", kRolePrefix, format_role(role));
  return role == Role::kNone || add_subject_field(certificate, "OU", unit);
}

// Returns the value of a subjectAltName extension, in OpenSSL's configuration syntax.
Result<std::string> format_alternative_names(std::span<const std::string> hosts) {
  std::vector<std::string> names;
  for (const std::string& host : hosts) {
    in6_addr address;
    const bool is_address =
        inet_pton(host.contains(':') ? AF_INET6 : AF_INET, host.c_str(), &address) == 1;
    const auto is_name_character = [](unsigned char character) {
      return std::isalnum(character) != 0 || character == '.' || character == '-';
    };
    if (!is_address && (host.empty() || !std::ranges::all_of(host, is_name_character))) {
      return make_error(ErrorCode::kInvalidArgument, "host {:?} is not a DNS name or an IP address",
                        host);
    }
    names.push_back((is_address ? "IP:" : "DNS:") + host);
  }
  return fmt::to_string(fmt::join(names, ","));
}

// Returns a new key and its certificate, which is a self-signed authority if `issuer` is null.
Result<Credentials> generate_credentials(std::string_view name, Role role,
                                         const ParsedCredentials* issuer,
                                         std::span<const std::string> hosts = {}) {
  ASSIGN_OR_RETURN(const std::string alternative_names, format_alternative_names(hosts));
  const bool is_authority = issuer == nullptr;
  const KeyPointer key(EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-256"));
  const CertificatePointer owner(X509_new());
  X509* certificate = owner.get();
  X509* issuer_certificate = is_authority ? certificate : issuer->certificate.get();
  EVP_PKEY* issuer_key = is_authority ? key.get() : issuer->private_key.get();
  if (!key || !owner || !set_identity(certificate, is_authority ? "O" : "CN", name, key.get()) ||
      !set_role(certificate, role) || !add_required_extensions(certificate, issuer_certificate) ||
      (!hosts.empty() && !add_extension(certificate, issuer_certificate, NID_subject_alt_name,
                                        alternative_names.c_str())) ||
      X509_set_issuer_name(certificate, X509_get_subject_name(issuer_certificate)) != 1 ||
      X509_sign(certificate, issuer_key, EVP_sha256()) == 0) {
    return take_openssl_error(ErrorCode::kInvalidArgument,
                              fmt::format("create certificate for name {:?}", name));
  }
  return Credentials{
      .private_key = encode_pem([&](BIO* output) {
        PEM_write_bio_PrivateKey(output, key.get(), nullptr, nullptr, 0, nullptr, nullptr);
      }),
      .certificate = encode_pem([&](BIO* output) { PEM_write_bio_X509(output, certificate); }),
      .authority_certificate =
          encode_pem([&](BIO* output) { PEM_write_bio_X509(output, issuer_certificate); })};
}

// Removes and returns the first PEM block of `text`, or all of `text` if it has only one.
std::string take_pem_block(std::string_view& text) {
  constexpr std::string_view kBlockStart = "-----BEGIN ";
  const std::string_view block = text.substr(0, text.find(kBlockStart, text.find(kBlockStart) + 1));
  text.remove_prefix(block.size());
  return std::string(block);
}

}  // namespace

Result<Credentials> generate_authority() {
  return generate_credentials("Caldera cluster authority", Role::kNone, nullptr);
}

Result<Credentials> issue_credentials(const Credentials& authority, std::string_view name,
                                      Role role, std::span<const std::string> hosts) {
  ASSIGN_OR_RETURN(const ParsedCredentials issuer, parse_credentials(authority));
  if (X509_check_ca(issuer.certificate.get()) == 0) {
    return make_error(ErrorCode::kInvalidArgument,
                      "cannot issue a certificate for name {:?}: the issuer is not an authority",
                      name);
  }
  return generate_credentials(name, role, &issuer, hosts);
}

Result<Identity> read_identity(const Credentials& credentials) {
  const CertificatePointer certificate = parse_certificate(credentials.certificate);
  if (!certificate) {
    return take_openssl_error(ErrorCode::kInvalidArgument, "parse certificate");
  }
  return read_identity(*certificate);
}

bool certifies_host(const Credentials& credentials, const std::string& host) {
  const CertificatePointer certificate = parse_certificate(credentials.certificate);
  return certificate && (X509_check_ip_asc(certificate.get(), host.c_str(), 0) == 1 ||
                         X509_check_host(certificate.get(), host.c_str(), 0, 0, nullptr) == 1);
}

std::vector<std::string> list_certified_hosts(const Credentials& credentials) {
  const CertificatePointer certificate = parse_certificate(credentials.certificate);
  if (!certificate) {
    return {};
  }
  const std::unique_ptr<GENERAL_NAMES, OpensslDeleter<GENERAL_NAMES_free>> names(
      static_cast<GENERAL_NAMES*>(
          X509_get_ext_d2i(certificate.get(), NID_subject_alt_name, nullptr, nullptr)));
  std::vector<std::string> hosts;
  for (int index = 0; index < sk_GENERAL_NAME_num(names.get()); ++index) {
    int type = 0;
    const auto* const value = static_cast<const ASN1_STRING*>(
        GENERAL_NAME_get0_value(sk_GENERAL_NAME_value(names.get(), index), &type));
    if (type == GEN_DNS) {
      hosts.emplace_back(value->data, value->data + value->length);
    } else if (type == GEN_IPADD &&
               (value->length == sizeof(in_addr) || value->length == sizeof(in6_addr))) {
      std::array<char, INET6_ADDRSTRLEN> text{};
      hosts.emplace_back(inet_ntop(value->length == sizeof(in_addr) ? AF_INET : AF_INET6,
                                   value->data, text.data(), text.size()));
    }
  }
  return hosts;
}

std::string format_credentials(const Credentials& credentials) {
  return credentials.private_key + credentials.certificate + credentials.authority_certificate;
}

Result<Credentials> load_credentials(const std::filesystem::path& path) {
  const FileDescriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  std::string contents(kMaxFileSize, '\0');
  const ssize_t length =
      file.is_open() ? ::read(file.get_value(), contents.data(), contents.size()) : -1;
  if (length < 0) {
    return make_file_error("read credentials file", path);
  }
  std::string_view text(contents.data(), length);
  Credentials credentials{take_pem_block(text), take_pem_block(text), take_pem_block(text)};
  if (const Result<ParsedCredentials> parsed = parse_credentials(credentials); !parsed) {
    return make_error(ErrorCode::kInvalidArgument, "invalid credentials file {}: {}", path.string(),
                      parsed.error());
  }
  return credentials;
}

}  // namespace caldera::rpc
