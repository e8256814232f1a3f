#include "api/tokens.h"

#include <openssl/crypto.h>
#include <openssl/rand.h>

#include <algorithm>
#include <array>
#include <boost/algorithm/string/predicate.hpp>
#include <boost/algorithm/string/trim.hpp>

#include "rpc/openssl_support.h"

namespace caldera::api {
namespace {

constexpr size_t kMinTokenLength = 32;

bool matches_token(std::string_view candidate, std::string_view token) {
  return !token.empty() && candidate.size() == token.size() &&
         CRYPTO_memcmp(candidate.data(), token.data(), token.size()) == 0;
}

}  // namespace

std::string_view get_bearer_token(std::string_view authorization) {
  constexpr std::string_view kScheme = "Bearer ";
  return boost::istarts_with(authorization, kScheme) ? authorization.substr(kScheme.size()) : "";
}

Result<std::string> generate_token() {
  std::array<uint8_t, 32> bytes{};
  if (RAND_bytes(bytes.data(), bytes.size()) != 1) {
    return rpc::take_openssl_error(ErrorCode::kIo, "generate an API token");
  }
  return fmt::format("{:02x}", fmt::join(bytes, ""));
}

Result<std::string> parse_token(std::string_view text) {
  std::string token = boost::trim_copy(std::string(text));
  if (token.size() < kMinTokenLength ||
      !std::ranges::all_of(token, boost::is_from_range('!', '~'))) {
    return make_error(ErrorCode::kInvalidArgument,
                      "a token has at least {} printable ASCII characters, and no space",
                      kMinTokenLength);
  }
  return token;
}

std::optional<Grant> Tokens::authenticate(std::string_view authorization) const {
  const std::string_view candidate = get_bearer_token(authorization);
  if (matches_token(candidate, read_only)) {
    return Grant{.token_name = "read-only"};
  }
  if (matches_token(candidate, admin)) {
    return Grant{.token_name = "admin", .is_read_only = false};
  }
  return std::nullopt;
}

}  // namespace caldera::api
