// The compression and encryption of a repository's objects. All functions are thread-safe.
#pragma once

#include <array>
#include <string>
#include <string_view>

#include "base/result.h"

namespace caldera::backup {

using EncryptionKey = std::array<unsigned char, 32>;

// Returns 16 bytes that identify `description`, and reveal nothing of it without the key.
std::string derive_object_id(const EncryptionKey& key, std::string_view description);

// The result decodes only under the same `key` and `name`.
std::string encode_object(const EncryptionKey& key, std::string_view name,
                          std::string_view plaintext);

// Fails with kPermissionDenied for another key, kUnsupported for a newer format, and otherwise with
// kCorrupt. The message is a predicate for the object's address, such as "is damaged".
Result<std::string> decode_object(const EncryptionKey& key, std::string_view name,
                                  std::string encoded);

}  // namespace caldera::backup
