#include "protocol/request_id.h"

#include <openssl/sha.h>

#include <array>

#include "base/bytes.h"

namespace caldera {
namespace {

// Part of the log format. It is too long to start a random identifier by chance.
constexpr std::string_view kTag = "indexed:";
constexpr size_t kPrefixSize = kTag.size() + 2 * sizeof(uint64_t);

}  // namespace

std::string make_request_prefix(uint64_t request_index, uint64_t nonce) {
  std::string prefix(kTag);
  append_record(prefix, request_index);
  append_record(prefix, nonce);
  return prefix;
}

std::string_view get_request_prefix(std::string_view request_id) {
  const bool has_prefix = request_id.size() >= kPrefixSize && request_id.starts_with(kTag);
  return request_id.substr(0, has_prefix ? kPrefixSize : 0);
}

uint64_t get_request_index(std::string_view request_id) {
  const std::string_view prefix = get_request_prefix(request_id);
  return prefix.empty() ? 0 : load_record<uint64_t>(to_bytes(prefix.substr(kTag.size())));
}

Status check_request_unexpired(uint64_t request_index, uint64_t evicted_index, bool is_closed) {
  if (request_index != 0 && (is_closed || request_index <= evicted_index)) {
    return make_error(kRequestExpired,
                      "the request has expired, and its outcome is unknown: check whether it has "
                      "taken effect before you make a new one (request_index={} evicted_index={})",
                      request_index, evicted_index);
  }
  return {};
}

std::string compute_fingerprint(const std::string& description) {
  std::array<unsigned char, SHA256_DIGEST_LENGTH> digest{};
  SHA256(reinterpret_cast<const unsigned char*>(description.data()), description.size(),
         digest.data());
  return {digest.begin(), digest.end()};
}

}  // namespace caldera
