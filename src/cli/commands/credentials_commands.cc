#include "cli/commands/commands.h"
#include "cli/commands/reports.h"
#include "cli/credential_directory.h"

namespace caldera::cli {
namespace {

struct Arguments {
  std::vector<std::string> names;
  std::string directory;
};

Status run_create(const GlobalOptions& options, const Arguments& arguments) {
  RETURN_IF_ERROR(create_credential_files(arguments.directory, arguments.names));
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
                "The directory of the cluster's authority.pem, which is created if it is missing");
}

}  // namespace caldera::cli
