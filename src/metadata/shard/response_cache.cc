#include "metadata/shard/response_cache.h"

#include <algorithm>

#include "metadata/shard/commands.h"
#include "protocol/request_id.h"

namespace caldera {
namespace {

// These bound replicated state, so they are part of the log format.
constexpr size_t kMaxCachedResponseCount = 4096;
constexpr size_t kMaxCachedResponseBytes = 16 * kMiB;

std::string make_key(uint8_t type, std::string_view request_id) {
  return static_cast<char>(type) + std::string(request_id);
}

void evict_oldest_response(ShardState& state) {
  if (state.format_version >= kFormatVersion3) {
    const std::string_view key = state.responses.front()->request_id;
    state.evicted_request_index =
        std::max(state.evicted_request_index, get_request_index(key.substr(1)));
  }
  state.responses.pop_front();
}

}  // namespace

Result<std::string> apply_once(ShardState& state, uint8_t type, const std::string& request_id,
                               const std::function<std::string()>& apply_command) {
  std::string key = make_key(type, request_id);
  const std::string closing_key =
      make_key(commands::kCloseRequests.type, get_request_prefix(request_id));
  bool is_closed = false;
  size_t cached_bytes = 0;
  for (const auto& cached : state.responses) {
    if (cached->request_id == key) {
      return cached->response;
    }
    is_closed |= cached->request_id == closing_key;
    cached_bytes += cached->request_id.size() + cached->response.size();
  }
  RETURN_IF_ERROR(
      check_request_unexpired(state.request_index, state.evicted_request_index, is_closed));
  while (state.responses.size() >= kMaxCachedResponseCount ||
         cached_bytes > kMaxCachedResponseBytes) {
    cached_bytes -=
        state.responses.front()->request_id.size() + state.responses.front()->response.size();
    evict_oldest_response(state);
  }
  state.responses.push_back(std::make_shared<CachedResponse>(std::move(key), apply_command()));
  return state.responses.back()->response;
}

void evict_all_responses(ShardState& state) {
  while (!state.responses.empty()) {
    evict_oldest_response(state);
  }
}

// Its cached response is its only effect.
Result<proto::CloseRequestsResponse> commands::close_requests(
    ShardState& state, const proto::CloseRequestsRequest& request) {
  proto::CloseRequestsResponse response;
  response.set_has_accepted_request(std::ranges::any_of(state.responses, [&](const auto& cached) {
    return std::string_view(cached->request_id).substr(1).starts_with(request.request_id());
  }));
  return response;
}

}  // namespace caldera
