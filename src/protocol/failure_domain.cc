#include "protocol/failure_domain.h"

#include <arpa/inet.h>

#include <algorithm>
#include <array>

namespace caldera {
namespace {

// Release 0.1.0 accepted names with these: no-break spaces, the soft hyphen, and characters without
// a width.
constexpr std::array<std::string_view, 10> kInvisibleCharacters{
    "\u00a0", "\u00ad", "\u200b", "\u200c", "\u200d",
    "\u200e", "\u200f", "\u202f", "\u2060", "\ufeff"};

bool is_printable_ascii(char character) { return character >= ' ' && character <= '~'; }

// Returns any other text unchanged.
std::string canonicalize_ipv6_address(const std::string& text) {
  in6_addr address{};
  if (inet_pton(AF_INET6, text.c_str(), &address) != 1) {
    return text;
  }
  std::array<char, INET6_ADDRSTRLEN> buffer{};
  return IN6_IS_ADDR_V4MAPPED(&address)
             ? inet_ntop(AF_INET, &address.s6_addr32[3], buffer.data(), buffer.size())
             : inet_ntop(AF_INET6, &address, buffer.data(), buffer.size());
}

}  // namespace

std::string canonicalize_domain_name(std::string_view name) {
  std::string text;
  for (const unsigned char character : name) {
    if (character > ' ') {
      text += static_cast<char>(std::tolower(character));
    }
    for (const std::string_view invisible : kInvisibleCharacters) {
      if (text.ends_with(invisible)) {
        text.resize(text.size() - invisible.size());
      }
    }
  }
  text.erase(text.find_last_not_of('.') + 1);
  return canonicalize_ipv6_address(text);
}

Status validate_domain_name(std::string_view key, std::string_view name) {
  const size_t offset = std::ranges::find_if_not(name, is_printable_ascii) - name.begin();
  if (offset == name.size()) {
    return {};
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "{} = {:?}: expected printable ASCII at byte {}, because an invisible or "
                    "look-alike character would split a failure domain",
                    key, name, offset + 1);
}

}  // namespace caldera
