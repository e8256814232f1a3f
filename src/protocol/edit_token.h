#pragma once

#include <cstdint>
#include <optional>
#include <string>

namespace caldera {

// What a shard's leader returns for an edit that it does not accept yet. The sender repeats the
// edit with it, in `verified_down_nodes`, after it has made sure that its fragments are intact.
struct EditToken {
  uint64_t term = 0;
  int64_t issue_time_ms = 0;  // By the leader's clock.
  int64_t lifetime_ms = 0;
  std::string down_nodes;  // Those with new fragments of the edit, separated by commas.
};

std::string format_edit_token(const EditToken& token);
std::optional<EditToken> parse_edit_token(const std::string& text);

}  // namespace caldera
