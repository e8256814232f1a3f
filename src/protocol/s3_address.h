// Addresses of the form s3://BUCKET/KEY.
#pragma once

#include <string>
#include <string_view>

#include "base/result.h"

namespace caldera {

struct S3Address {
  std::string bucket;
  std::string key;  // An object or a prefix, without a trailing slash. It may be empty.
};

inline bool is_s3_address(std::string_view text) { return text.starts_with("s3://"); }

// Fails with kInvalidArgument.
Result<S3Address> parse_s3_address(std::string_view text);

// Also rejects '@', which selects one backup in the address of a repository.
Result<S3Address> parse_repository_address(std::string_view text);

std::string format_s3_address(const S3Address& address);

}  // namespace caldera
