#pragma once

#include <string>
#include <string_view>

#include "base/result.h"
#include "protocol/identifiers.h"

namespace caldera {

inline constexpr size_t kAttachmentSecretSize = 16;

// What the path of an NBD URI holds. It must not appear in logs or listings.
struct ExportName {
  ShardId shard;
  AttachmentId attachment;
  std::string secret;  // kAttachmentSecretSize bytes.
};

// Returns "SHARD-ATTACHMENT-SECRET", with the secret in hexadecimal.
std::string format_export_name(const ExportName& name);

// Fails with kNotFound. The message does not repeat `text`.
Result<ExportName> parse_export_name(std::string_view text);

}  // namespace caldera
