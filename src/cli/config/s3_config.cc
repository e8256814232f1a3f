#include "cli/config/s3_config.h"

#include <boost/algorithm/hex.hpp>
#include <cstdlib>

#include "cli/config/toml_file.h"

namespace caldera::cli {
namespace {

bool consists_of(std::string_view text, std::string_view punctuation) {
  return !text.empty() && std::ranges::all_of(text, [&](unsigned char character) {
    return std::isalnum(character) != 0 || punctuation.contains(static_cast<char>(character));
  });
}

// An endpoint that is given by mistake may contain a password.
std::string read_endpoint(TomlReader& reader) {
  std::string endpoint = reader.get_secret("endpoint");
  if (endpoint.ends_with('/')) {
    endpoint.pop_back();
  }
  if (!(endpoint.starts_with("https://") || endpoint.starts_with("http://")) ||
      !consists_of(endpoint.substr(endpoint.find('/') + 2), ".-_:[]")) {
    reader.reject_value("endpoint", "https://HOST[:PORT] or http://HOST[:PORT]");
  }
  return endpoint;
}

backup::EncryptionKey read_encryption_key(TomlReader& reader) {
  backup::EncryptionKey key{};
  const std::string text = reader.get_secret("encryption_key");
  if (text.size() == 2 * key.size() &&
      text.find_first_not_of("0123456789abcdefABCDEF") == std::string::npos) {
    boost::algorithm::unhex(text, key.begin());
  } else {
    reader.reject_value("encryption_key", "64 hexadecimal digits, as from 'openssl rand -hex 32'");
  }
  return key;
}

}  // namespace

Result<S3Config> load_s3_config(const std::optional<std::string>& path, KeyUse key_use) {
  // NOLINTNEXTLINE(concurrency-mt-unsafe): nothing changes the environment.
  const char* const file = path ? path->c_str() : std::getenv("CALDERA_S3_CONFIG");
  if (file == nullptr || *file == '\0') {
    return make_error(ErrorCode::kInvalidArgument,
                      "an s3:// address needs --s3-config FILE or CALDERA_S3_CONFIG");
  }
  Result<TomlReader> reader = TomlReader::open(file);
  if (!reader) {
    std::string& message = reader.error().message;
    if (has_error(reader, ErrorCode::kInvalidArgument) && message.starts_with(file)) {
      // The parser's description follows the position, and may quote a secret.
      message = message.substr(0, message.find(": ", std::strlen(file))) +
                ": expected lines of the form KEY = \"VALUE\"";
    }
    return make_error(ErrorCode::kInvalidArgument, "{}", message);
  }
  S3Config config;
  config.options.endpoint = read_endpoint(*reader);
  config.options.region = reader->contains("region") ? reader->get_text("region") : "us-east-1";
  if (!consists_of(config.options.region, "-_")) {
    reader->reject_value("region", "letters, digits, '-' and '_'");
  }
  config.options.access_key_id = reader->get_secret("access_key_id");
  config.options.secret_access_key = reader->get_secret("secret_access_key");
  if (reader->contains("authority")) {
    config.options.authority_path = reader->get_file_path("authority");
  }
  if (key_use == KeyUse::kRequired || reader->contains("encryption_key")) {
    config.encryption_key = read_encryption_key(*reader);
  }
  RETURN_IF_ERROR(reader->finish());
  return config;
}

}  // namespace caldera::cli
