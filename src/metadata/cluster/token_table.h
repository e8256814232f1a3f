// The API tokens in the replicated state of the cluster group. See protocol/api_token.proto.
#pragma once

#include <map>
#include <string>

#include "base/result.h"
#include "protocol/api_token.pb.h"

namespace caldera {

class TokenTable {
 public:
  static constexpr size_t kMaxTokenCount = 1024;

  // By name. Some may have expired.
  const std::map<std::string, proto::ApiToken>& get_tokens() const { return tokens_; }

  // First removes the tokens that expired before `token` was created.
  Status create_token(const proto::ApiToken& token);

  // kNotFound: there is no such token, or it was created after the request.
  Status revoke_token(const proto::RevokeApiTokenRequest& request);

  void restore_token(const proto::ApiToken& token) { tokens_[token.name()] = token; }

 private:
  std::map<std::string, proto::ApiToken> tokens_;
};

}  // namespace caldera
