#include "metadata/cluster/token_table.h"

#include "protocol/request_id.h"

namespace caldera {

Status TokenTable::create_token(const proto::ApiToken& token) {
  std::erase_if(tokens_, [&](const auto& entry) {
    return entry.second.expiry_time() <= token.creation_time();
  });
  if (tokens_.contains(token.name())) {
    return make_error(ErrorCode::kAlreadyExists, "token '{}' already exists", token.name());
  }
  if (tokens_.size() >= kMaxTokenCount) {
    return make_error(ErrorCode::kConflict, "the cluster has {} tokens, which is the limit",
                      tokens_.size());
  }
  tokens_[token.name()] = token;
  return {};
}

Status TokenTable::revoke_token(const proto::RevokeApiTokenRequest& request) {
  const auto position = tokens_.find(request.name());
  if (position == tokens_.end() ||
      is_after_request(position->second.request_index(), get_request_index(request.request_id()))) {
    return make_error(ErrorCode::kNotFound, "token '{}' does not exist", request.name());
  }
  tokens_.erase(position);
  return {};
}

}  // namespace caldera
