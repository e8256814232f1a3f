#include "protocol/export_name.h"

#include <algorithm>
#include <boost/algorithm/hex.hpp>
#include <cctype>
#include <charconv>

namespace caldera {
namespace {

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

std::string format_export_name(const ExportName& name) {
  const std::string client = name.client == ClientId() ? "" : fmt::format("{}-", name.client);
  return fmt::format("{}-{}-{}{}", name.shard, name.attachment, client,
                     boost::algorithm::hex_lower(name.secret));
}

Result<ExportName> parse_export_name(std::string_view text) {
  ExportName name;
  if (!consume_number(text, name.shard.value) || !consume_number(text, name.attachment.value) ||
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
