#include "api/handler_support.h"
#include "management/api_tokens.h"

namespace caldera::api::handlers {

Task<Result<Json>> list_tokens(Context context, const Json& arguments) {
  return load_page(management::list_api_tokens(context), management::make_token_json, arguments);
}

Task<Result<Json>> create_token(Context context, const Json& arguments) {
  const std::string name = get_text(arguments, "name");
  management::TokenOptions options{.volume_prefix = find_text(arguments, "volume_prefix"),
                                   .is_read_only = arguments.value("read_only", false)};
  CO_RETURN_IF_ERROR(
      read_optional_integer(arguments, "lifetime_seconds", options.lifetime_seconds));
  CO_ASSIGN_OR_RETURN(const std::string secret,
                      co_await management::create_api_token(context, name, options));
  co_return management::make_token_secret_json(name, secret);
}

Task<Result<Json>> revoke_token(Context context, const Json& arguments) {
  return run_without_content(management::revoke_api_token(context, get_text(arguments, "token")));
}

}  // namespace caldera::api::handlers
