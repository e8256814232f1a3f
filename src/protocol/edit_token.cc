#include "protocol/edit_token.h"

#include <fmt/format.h>

#include <sstream>

namespace caldera {

std::string format_edit_token(const EditToken& token) {
  return fmt::format("{} {} {} {}", token.term, token.issue_time_ms, token.lifetime_ms,
                     token.down_nodes);
}

std::optional<EditToken> parse_edit_token(const std::string& text) {
  std::istringstream stream(text);
  EditToken token;
  if (!(stream >> token.term >> token.issue_time_ms >> token.lifetime_ms)) {
    return std::nullopt;
  }
  stream >> token.down_nodes;
  return token;
}

}  // namespace caldera
