#include "protocol/export_name.h"

#include <algorithm>
#include <boost/algorithm/hex.hpp>
#include <cctype>
#include <charconv>

namespace caldera {
namespace {

// A leading zero of the attachment adds 1 to the client, and one of the shard adds this much.
constexpr uint64_t kShardZeroWeight = 32;
constexpr uint64_t kMaxShardZeroCount = 2048;  // NBD limits a name to 4,096 bytes.

// Removes the leading zeros of the number at the start of `text`, and returns their count.
uint64_t consume_zeros(std::string_view& text) {
  uint64_t count = 0;
  for (; text.starts_with('0') && !text.starts_with("0-"); ++count) {
    text.remove_prefix(1);
  }
  return count;
}

// Parses "NUMBER-" and removes it from `text`.
template <typename Integer>
bool consume_number(std::string_view& text, Integer& number) {
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number);
  if (error != std::errc() || end == text.end() || *end != '-') {
    return false;
  }
  text = {end + 1, text.end()};
  return true;
}

}  // namespace

std::string format_export_name(const ExportName& name, FormatVersion version) {
  const uint64_t shard_zero_count = name.client.value / kShardZeroWeight;
  if (version < kFormatVersion2 && shard_zero_count <= kMaxShardZeroCount) {
    return fmt::format("{}{}-{}{}-{}", std::string(shard_zero_count, '0'), name.shard,
                       std::string(name.client.value % kShardZeroWeight, '0'), name.attachment,
                       boost::algorithm::hex_lower(name.secret));
  }
  const std::string client = name.client == ClientId() ? "" : fmt::format("{}-", name.client);
  return fmt::format("{}-{}-{}{}", name.shard, name.attachment, client,
                     boost::algorithm::hex_lower(name.secret));
}

Result<ExportName> parse_export_name(std::string_view text) {
  ExportName name;
  name.client.value = kShardZeroWeight * consume_zeros(text);
  const bool has_shard = consume_number(text, name.shard.value);
  name.client.value += consume_zeros(text);
  if (!has_shard || !consume_number(text, name.attachment.value) ||
      (text.contains('-') && !consume_number(text, name.client.value)) ||
      text.size() != 2 * kAttachmentSecretSize ||
      !std::ranges::all_of(text, [](unsigned char digit) { return std::isxdigit(digit) != 0; })) {
    return make_error(ErrorCode::kNotFound,
                      "unknown export name: use the URI that 'caldera volume attach' prints");
  }
  boost::algorithm::unhex(text, std::back_inserter(name.secret));
  return name;
}

}  // namespace caldera
