#include "cli/cluster_operation.h"
#include "cli/commands/commands.h"
#include "cli/commands/reports.h"
#include "cli/config/host_validation.h"
#include "cli/credential_directory.h"
#include "cli/text_list.h"
#include "management/credentials.h"
#include "os/files.h"

namespace caldera::cli {
namespace {

using management::format_serial_number;
constexpr Duration kRevocationTimeout = 2min;

struct Arguments {
  std::vector<std::string> names;
  std::string directory;
  std::optional<std::string> hosts;
  std::optional<std::string> role;
  bool requires_role = false;
  bool is_forced = false;
  bool is_confirmed = false;
};

Status run_create(const GlobalOptions& options, const Arguments& arguments) {
  const auto hosts = arguments.hosts ? split_list(*arguments.hosts) : std::vector<std::string>();
  for (const std::string& host : hosts) {
    if (const Status status = validate_host(host); !status) {
      return make_error(ErrorCode::kInvalidArgument, "--hosts: expected {}",
                        status.error().message);
    }
  }
  std::optional<Role> role;
  if (arguments.role) {
    ASSIGN_OR_RETURN(role, parse_role(*arguments.role));
  }
  const std::filesystem::path directory = arguments.directory;
  RETURN_IF_ERROR(create_credential_files(directory, arguments.names, hosts, role));
  Json documents = Json::array();
  for (const std::string& name : arguments.names) {
    ASSIGN_OR_RETURN(const Identity identity, load_identity(directory / (name + ".pem")));
    const std::string serial_number = format_serial_number(identity.serial_number);
    documents.push_back(
        {{"name", name}, {"role", format_role(identity.role)}, {"serial_number", serial_number}});
    if (!options.prints_json) {
      print_line(fmt::format("Created credential {} with the role {} and the serial number {}",
                             name, format_role(identity.role), serial_number));
    }
  }
  if (options.prints_json) {
    print_json(documents);
  }
  return {};
}

TableRow make_credential_row(const management::NodeCredential& credential) {
  const std::optional<Identity>& identity = credential.identity;
  return {credential.node.name, std::string(identity ? format_role(identity->role) : "-"),
          identity ? format_serial_number(identity->serial_number) : "-"};
}

Status run_list(const GlobalOptions& options) {
  ASSIGN_OR_RETURN(const auto credentials,
                   run_operation(options, management::list_node_credentials));
  print_list(options, credentials, {"NODE", "ROLE", "SERIAL"}, make_credential_row,
             management::make_credential_json);
  return {};
}

// `argument` is a serial number, or a file that the authority of `own` has issued.
Result<uint64_t> resolve_serial_number(const std::string& argument, const rpc::Credentials& own) {
  if (!is_present(argument)) {
    const Result<uint64_t> serial_number = management::parse_serial_number(argument);
    if (!serial_number) {
      return make_error(ErrorCode::kInvalidArgument,
                        "{}, or a file: see 'caldera credentials list'",
                        serial_number.error().message);
    }
    return serial_number;
  }
  ASSIGN_OR_RETURN(const rpc::Credentials credentials, rpc::load_credentials(argument));
  if (credentials.authority_certificate != own.authority_certificate ||
      credentials.certificate == own.authority_certificate) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{} is not the credential of a node or a client of this cluster", argument);
  }
  ASSIGN_OR_RETURN(const Identity identity, rpc::read_identity(credentials));
  return identity.serial_number;
}

Status run_revoke(const GlobalOptions& options, const Arguments& arguments) {
  if (arguments.names.empty() != arguments.requires_role) {
    return make_error(ErrorCode::kInvalidArgument, "pass either CREDENTIAL or --without-role");
  }
  ASSIGN_OR_RETURN(const std::string config_path, options.get_config_path());
  ASSIGN_OR_RETURN(const ClusterAccess access, load_toml_file(config_path, read_cluster_access));
  ASSIGN_OR_RETURN(const rpc::Credentials own, rpc::load_credentials(access.credentials_path));
  ASSIGN_OR_RETURN(const Identity own_identity, rpc::read_identity(own));
  Revocations revocations{.requires_role = arguments.requires_role};
  for (const std::string& argument : arguments.names) {
    ASSIGN_OR_RETURN(const uint64_t serial_number, resolve_serial_number(argument, own));
    revocations.serial_numbers.insert(serial_number);
  }
  if (revocations.contains(own_identity)) {
    return make_error(ErrorCode::kConflict,
                      "this command would revoke its own credentials {}: run it with new ones from "
                      "'caldera credentials create NAME --role admin --dir DIR'",
                      access.credentials_path.string());
  }
  const std::string subject = arguments.requires_role
                                  ? "all credentials without a role"
                                  : describe_names("credential", arguments.names);
  RETURN_IF_ERROR(confirm_action("permanently revoke " + subject, arguments.is_confirmed));
  RETURN_IF_ERROR(run_operation_for(options.get_timeout(kRevocationTimeout), options,
                                    management::revoke_credentials, revocations,
                                    arguments.is_forced));
  if (options.prints_json) {
    print_change(options, "Revoked", "credential", arguments.names);
  } else {
    print_line("Revoked " + subject);
  }
  return {};
}

}  // namespace

void add_credentials_commands(Command& program) {
  Command group =
      program.add_group("credentials", "Create and revoke the TLS identities of a cluster");
  Arguments& arguments = group.make_arguments<Arguments>();

  group.add_command("create", "Write DIR/NAME.pem for nodes and clients", run_create, arguments)
      .add_text_list("NAME", arguments.names, "The nodes and clients")
      .add_text("--dir", arguments.directory,
                "The directory of the cluster's authority.pem, which is created if it is missing")
      .add_optional_text("--role", arguments.role,
                         "admin, metadata, storage, gateway or worker. The default is ROLE for the "
                         "name ROLE-NUMBER, and admin for the name client")
      .add_optional_text("--hosts", arguments.hosts,
                         "Comma-separated DNS names and IP addresses for HTTPS and NBD over TLS");
  group.add_command("list", "List the credentials that the running nodes use", run_list);
  group.add_command("revoke", "Make every node refuse credentials", run_revoke, arguments)
      .add_text_list("CREDENTIAL", arguments.names, "Credential files or serial numbers",
                     Presence::kOptional)
      .add_flag("--without-role", arguments.requires_role, "All that release 0.1.0 has issued")
      .add_flag("--force", arguments.is_forced, "Also if a running node uses them")
      .add_flag("--yes", arguments.is_confirmed, "Do not ask for confirmation");
}

}  // namespace caldera::cli
