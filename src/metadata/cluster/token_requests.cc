#include "metadata/cluster/token_requests.h"

#include <algorithm>

#include "metadata/cluster/cluster_time.h"
#include "protocol/request_id.h"

namespace caldera {

Task<Result<proto::ClusterCommand>> make_token_command(ClusterContext context,
                                                       proto::CreateApiTokenRequest request) {
  CO_RETURN_IF_ERROR(
      require_format_version(context.get_state().format_version, kFormatVersion4, "a token"));
  CO_ASSIGN_OR_RETURN(const ClusterTime time, co_await read_cluster_time(context));
  proto::ApiToken& token = *request.mutable_token();
  token.set_creation_time(time.get_earliest_seconds());
  token.set_expiry_time(time.get_latest_seconds() + request.lifetime_seconds());
  token.set_request_index(get_request_index(request.request_id()));
  proto::ClusterCommand command;
  command.set_request_id(request.request_id());
  *command.mutable_create_api_token() = std::move(request);
  co_return command;
}

Task<Result<proto::ApiTokenList>> list_unexpired_tokens(ClusterContext context,
                                                        proto::ListApiTokensRequest request) {
  proto::ApiTokenList list;
  auto& tokens = *list.mutable_tokens();
  for (const auto& [name, token] : context.get_state().api_tokens.get_tokens()) {
    if (!request.has_digest() || token.digest() == request.digest()) {
      *tokens.Add() = token;
    }
  }
  if (!tokens.empty()) {
    CO_ASSIGN_OR_RETURN(const ClusterTime time, co_await read_cluster_time(context));
    const auto is_expired = [&](const proto::ApiToken& token) {
      return token.expiry_time() <= time.get_earliest_seconds();
    };
    tokens.erase(std::ranges::remove_if(tokens, is_expired).begin(), tokens.end());
  }
  co_return list;
}

}  // namespace caldera
