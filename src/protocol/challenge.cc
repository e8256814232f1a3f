#include "protocol/challenge.h"

#include <fmt/format.h>

#include <sstream>

namespace caldera {

std::string format_challenge(const Challenge& challenge) {
  return fmt::format("{} {} {} {}", challenge.term, challenge.issue_time_ms, challenge.lifetime_ms,
                     challenge.node_state);
}

std::optional<Challenge> parse_challenge(const std::string& text) {
  std::istringstream stream(text);
  Challenge challenge;
  if (!(stream >> challenge.term >> challenge.issue_time_ms >> challenge.lifetime_ms)) {
    return std::nullopt;
  }
  stream >> challenge.node_state;
  return challenge;
}

}  // namespace caldera
