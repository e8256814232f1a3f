#include "cli/commands/commands.h"
#include "cli/commands/reports.h"
#include "cli/credential_directory.h"
#include "cli/text_list.h"

namespace caldera::cli {
namespace {

struct Arguments {
  std::vector<std::string> names;
  std::string directory;
  std::optional<std::string> hosts;
};

Status run_create(const GlobalOptions& options, const Arguments& arguments) {
  const auto hosts = arguments.hosts ? split_list(*arguments.hosts) : std::vector<std::string>();
  RETURN_IF_ERROR(create_credential_files(arguments.directory, arguments.names, hosts));
  print_change(options, "Created", "credential", arguments.names);
  return {};
}

}  // namespace

void add_credentials_commands(Command& program) {
  Command group = program.add_group("credentials", "Create the TLS identities of a cluster");
  Arguments& arguments = group.make_arguments<Arguments>();

  group.add_command("create", "Write DIR/NAME.pem for nodes and clients", run_create, arguments)
      .add_text_list("NAME", arguments.names, "The nodes and clients")
      .add_text("--dir", arguments.directory,
                "The directory of the cluster's authority.pem, which is created if it is missing")
      .add_optional_text("--hosts", arguments.hosts,
                         "Comma-separated DNS names and IP addresses for HTTPS and NBD over TLS");
}

}  // namespace caldera::cli
