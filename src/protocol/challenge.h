#pragma once

#include <cstdint>
#include <optional>
#include <string>

namespace caldera {

// What a shard's leader returns for a commit or an edit that it does not admit yet. The sender
// repeats the request with it. Release 0.3.0 parses the same text, and calls it a token.
struct Challenge {
  // These three are 0 for a commit, whose challenge does not expire.
  uint64_t term = 0;
  int64_t issue_time_ms = 0;  // By the leader's clock.
  int64_t lifetime_ms = 0;
  // Identifies the state of the nodes that have restarted or are down. If it is not empty, the
  // sender must verify its fragments before it repeats the request.
  std::string node_state;
};

std::string format_challenge(const Challenge& challenge);
std::optional<Challenge> parse_challenge(const std::string& text);

}  // namespace caldera
