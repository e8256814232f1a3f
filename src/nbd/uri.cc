#include "nbd/uri.h"

#include <regex>

#include "base/percent_encoding.h"
#include "nbd/wire.h"

namespace caldera::nbd {
namespace {

// The error omits `text`, which is a secret.
Result<std::string> decode_export_name(const std::string& text) {
  Result<std::string> name = decode_percent_encoding(text);
  return name ? name
              : make_error(ErrorCode::kInvalidArgument,
                           "the export name has an invalid percent-encoding");
}

}  // namespace

Result<Uri> parse_uri(std::string_view text) {
  static const std::regex kTcpPattern(R"(nbds?://(\[[^\]]+\]|[^:/]+)(:\d+)?(?:/([^?]*))?)");
  static const std::regex kUnixPattern(R"(nbd\+unix:///([^?]*)\?socket=(/.+))");
  std::cmatch match;
  if (text.size() <= kMaxStringLength) {
    if (std::regex_match(text.begin(), text.end(), match, kUnixPattern)) {
      ASSIGN_OR_RETURN(std::string path, decode_percent_encoding(match[2].str()));
      ASSIGN_OR_RETURN(std::string export_name, decode_export_name(match[1]));
      return Uri{.address = {.host = std::move(path)}, .export_name = std::move(export_name)};
    }
    if (std::regex_match(text.begin(), text.end(), match, kTcpPattern)) {
      const std::string port = match[2].matched ? match[2] : fmt::format(":{}", kDefaultPort);
      ASSIGN_OR_RETURN(Address address, parse_address(match[1].str() + port));
      ASSIGN_OR_RETURN(std::string export_name, decode_export_name(match[3]));
      return Uri{.address = std::move(address),
                 .export_name = std::move(export_name),
                 .uses_tls = text.starts_with("nbds:")};
    }
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "expected nbd[s]://HOST[:PORT]/EXPORT or nbd+unix:///EXPORT?socket=/PATH");
}

}  // namespace caldera::nbd
