// The file with the address and the secrets of an S3 server. No error shows a secret.
#pragma once

#include <filesystem>
#include <optional>

#include "backup/object_codec.h"
#include "backup/s3_client.h"

namespace caldera::cli {

struct S3Config {
  backup::S3Options options;
  backup::EncryptionKey encryption_key{};
};

// Raw images are not encrypted, so their commands need no key.
enum class KeyUse { kUnused, kRequired };

// Without a `path`, it reads the file in $CALDERA_S3_CONFIG. Fails with kInvalidArgument.
Result<S3Config> load_s3_config(const std::optional<std::string>& path, KeyUse key_use);

}  // namespace caldera::cli
