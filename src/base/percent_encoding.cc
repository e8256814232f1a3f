#include "base/percent_encoding.h"

#include <cctype>
#include <charconv>

namespace caldera {

std::string percent_encode_path(std::string_view path) {
  std::string encoded;
  for (const char character : path) {
    const auto byte = static_cast<uint8_t>(character);
    const bool is_literal =
        std::isalnum(byte) != 0 || std::string_view("/-._~").contains(character);
    encoded += is_literal ? std::string(1, character) : fmt::format("%{:02X}", byte);
  }
  return encoded;
}

Result<std::string> decode_percent_encoding(std::string_view text) {
  std::string decoded;
  for (size_t index = 0; index < text.size(); ++index) {
    uint8_t byte = text[index];
    if (byte == '%') {
      const std::string_view digits = text.substr(index + 1, 2);
      if (digits.size() != 2 ||
          std::from_chars(digits.begin(), digits.end(), byte, 16).ptr != digits.end()) {
        return make_error(ErrorCode::kInvalidArgument, "invalid percent-encoding in {:?}", text);
      }
      index += digits.size();
    }
    decoded.push_back(static_cast<char>(byte));
  }
  return decoded;
}

}  // namespace caldera
