#pragma once

#include "protocol/api_token.pb.h"
#include "protocol/map.pb.h"
#include "rpc/method.h"

namespace caldera::methods {

inline constexpr rpc::Method<proto::CreateApiTokenRequest, proto::Empty> kCreateApiToken{380};
inline constexpr rpc::Method<proto::RevokeApiTokenRequest, proto::Empty> kRevokeApiToken{381};
inline constexpr rpc::Method<proto::ListApiTokensRequest, proto::ApiTokenList> kListApiTokens{382};

}  // namespace caldera::methods
