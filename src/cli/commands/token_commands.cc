#include "cli/cluster_operation.h"
#include "cli/commands/commands.h"
#include "cli/commands/reports.h"
#include "cli/duration.h"
#include "management/api_tokens.h"

namespace caldera::cli {
namespace {

struct Arguments {
  std::string name;
  management::TokenOptions token;
  std::optional<std::string> lifetime;
};

TableRow make_token_row(const management::ApiToken& token) {
  return {token.name, token.volume_prefix.value_or("-"), token.is_read_only ? "yes" : "no",
          management::format_time(token.expires_at)};
}

Status run_create(const GlobalOptions& options, const Arguments& arguments) {
  management::TokenOptions token = arguments.token;
  if (arguments.lifetime) {
    ASSIGN_OR_RETURN(token.lifetime_seconds, parse_duration_seconds(*arguments.lifetime));
  }
  ASSIGN_OR_RETURN(const std::string secret,
                   run_operation(options, management::create_api_token, arguments.name, token));
  options.prints_json ? print_json(management::make_token_secret_json(arguments.name, secret))
                      : print_line(secret);
  return {};
}

Status run_list(const GlobalOptions& options) {
  ASSIGN_OR_RETURN(const auto tokens, run_operation(options, management::list_api_tokens));
  print_list(options, tokens, {"NAME", "PREFIX", "READ-ONLY", "EXPIRES"}, make_token_row,
             management::make_token_json);
  return {};
}

Status run_revoke(const GlobalOptions& options, const Arguments& arguments) {
  RETURN_IF_ERROR(run_operation(options, management::revoke_api_token, arguments.name));
  print_change(options, "Revoked", "token", {arguments.name});
  return {};
}

}  // namespace

void add_token_commands(Command& program) {
  Command group = program.add_group("token", "Issue and revoke tokens for the HTTP API");
  Arguments& arguments = group.make_arguments<Arguments>();
  group.add_command("create", "Issue a token, and print its secret", run_create, arguments)
      .add_text("NAME", arguments.name, "Its name in the audit log")
      .add_optional_text("--prefix", arguments.token.volume_prefix,
                         "Limit it to the volumes whose names start with this")
      .add_flag("--read-only", arguments.token.is_read_only, "Allow only GET")
      .add_optional_text("--lifetime", arguments.lifetime,
                         "The time until it expires, such as 12h or 365d (default: 90d)");
  group.add_command("list", "List the tokens that have not expired", run_list);
  group.add_command("revoke", "Revoke a token at once", run_revoke, arguments)
      .add_text("NAME", arguments.name, "The token");
}

}  // namespace caldera::cli
