#pragma once

#include <algorithm>
#include <string>
#include <string_view>
#include <utility>

#include "base/format_version.h"
#include "base/result.h"
#include "protocol/identifiers.h"

namespace caldera {

inline constexpr size_t kAttachmentSecretSize = 16;

// Tells apart those who attached a volume separately. Unique within an attachment, from 0.
using ClientId = StrongId<struct ClientTag, uint64_t>;

inline constexpr size_t kMaxDisplacedClientCount = 16;

// `displaced` has the highest displaced clients, ascending. If it is full, all lower ones count
// too.
bool is_client_displaced(const auto& displaced, ClientId client) {
  return std::ranges::any_of(displaced, [&](auto other) { return ClientId(other) == client; }) ||
         (std::cmp_equal(displaced.size(), kMaxDisplacedClientCount) &&
          client < ClientId(*displaced.begin()));
}

// What the path of an NBD URI holds. It must not appear in logs or listings.
struct ExportName {
  ShardId shard;
  AttachmentId attachment;
  std::string secret;  // kAttachmentSecretSize bytes.
  ClientId client;
};

// Returns "SHARD-ATTACHMENT-CLIENT-SECRET", with the secret in hexadecimal. Client 0 is omitted.
// In format version 1, leading zeros of SHARD and ATTACHMENT encode the client instead, so that
// release 0.1.0 accepts the name.
std::string format_export_name(const ExportName& name,
                               FormatVersion version = kNewestFormatVersion);

// Fails with kNotFound. The message does not repeat `text`.
Result<ExportName> parse_export_name(std::string_view text);

}  // namespace caldera
