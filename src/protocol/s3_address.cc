#include "protocol/s3_address.h"

#include <algorithm>
#include <ranges>

namespace caldera {
namespace {

// S3 allows 1,024 bytes for a key, and a repository appends up to 72.
constexpr size_t kMaxAddressLength = 900;

bool is_valid_bucket(std::string_view bucket) {
  return bucket.size() >= 3 && bucket.size() <= 63 && bucket.front() != '.' &&
         bucket.find_first_not_of("abcdefghijklmnopqrstuvwxyz0123456789.-") == std::string::npos;
}

// HTTP clients and servers normalize empty and relative components.
bool is_valid_key(std::string_view key) {
  return std::ranges::none_of(key, [](unsigned char byte) { return byte < ' ' || byte > '~'; }) &&
         std::ranges::none_of(std::views::split(key, '/'), [](const auto& part) {
           const std::string_view component(part.begin(), part.end());
           return component.empty() || component == "." || component == "..";
         });
}

}  // namespace

Result<S3Address> parse_s3_address(std::string_view text) {
  if (text.size() > kMaxAddressLength) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the S3 address has {} bytes, expected at most {}", text.size(),
                      kMaxAddressLength);
  }
  if (is_s3_address(text)) {
    std::string_view path = text.substr(text.find('/') + 2);
    path.remove_suffix(path.ends_with('/') ? 1 : 0);
    const std::string_view bucket = path.substr(0, path.find('/'));
    const std::string_view key = path.substr(std::min(bucket.size() + 1, path.size()));
    if (is_valid_bucket(bucket) && is_valid_key(key)) {
      return S3Address{std::string(bucket), std::string(key)};
    }
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "invalid address {:?}: expected s3://BUCKET/PATH, with a BUCKET of 3 to 63 "
                    "lowercase letters, digits, '.' and '-', and a PATH of printable ASCII without "
                    "empty or relative components",
                    text);
}

Result<S3Address> parse_repository_address(std::string_view text) {
  ASSIGN_OR_RETURN(S3Address address, parse_s3_address(text));
  if (address.key.contains('@')) {
    return make_error(ErrorCode::kInvalidArgument,
                      "invalid repository {:?}: expected s3://BUCKET/PREFIX without '@'", text);
  }
  return address;
}

std::string format_s3_address(const S3Address& address) {
  return fmt::format("s3://{}{}{}", address.bucket, address.key.empty() ? "" : "/", address.key);
}

}  // namespace caldera
