#include "nbd/uri.h"

#include <regex>

#include "nbd/wire.h"

namespace caldera::nbd {

Result<Uri> parse_uri(std::string_view text) {
  static const std::regex kTcpPattern(R"(nbds?://(\[[^\]]+\]|[^:/]+)(:\d+)?(?:/([^?]*))?)");
  static const std::regex kUnixPattern(R"(nbd\+unix:///([^?]*)\?socket=(/.+))");
  std::cmatch match;
  if (text.size() <= kMaxStringLength) {
    if (std::regex_match(text.begin(), text.end(), match, kUnixPattern)) {
      return Uri{.address = {.host = match[2]}, .export_name = match[1]};
    }
    if (std::regex_match(text.begin(), text.end(), match, kTcpPattern)) {
      const std::string port = match[2].matched ? match[2] : fmt::format(":{}", kDefaultPort);
      ASSIGN_OR_RETURN(Address address, parse_address(match[1].str() + port));
      return Uri{.address = std::move(address),
                 .export_name = match[3],
                 .uses_tls = text.starts_with("nbds:")};
    }
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "expected nbd[s]://HOST[:PORT]/EXPORT or nbd+unix:///EXPORT?socket=/PATH");
}

}  // namespace caldera::nbd
