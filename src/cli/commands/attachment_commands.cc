// The commands that create and revoke the clients of volumes and snapshots.
#include "cli/commands/attachment_commands.h"

#include <set>

#include "cli/cluster_operation.h"
#include "cli/command_record.h"
#include "cli/commands/commands.h"
#include "cli/commands/reports.h"
#include "cli/hypervisor_settings.h"
#include "cli/nbd_tls.h"
#include "management/attachments.h"
#include "management/clients.h"

namespace caldera::cli {
namespace {

using management::Attachment;
using management::AttachOptions;

constexpr uint32_t kMaxClientNumber = std::numeric_limits<uint32_t>::max();
constexpr const char* kRevokedClientDescription = "Revoke only the URI of this client";
constexpr const char* kAttachmentDescription = "Fail unless --client belongs to this attachment ID";

struct Arguments {
  std::vector<std::string> names;
  std::string name;
  AttachOptions attach;
  HypervisorArguments hypervisor;
  std::optional<uint32_t> revoked_client;
  uint32_t new_owner = 0;
  std::optional<std::string> attachment_id;
  bool is_forced = false;
};

template <typename Name>
Result<std::vector<Attachment>> attach_from_this_host(
    const GlobalOptions& options,
    Task<Result<std::vector<Attachment>>> (*operation)(management::Context, std::vector<Name>,
                                                       AttachOptions),
    const std::vector<Name>& names, AttachOptions attach_options) {
  attach_options.host = get_host_name();
  const auto start_attach = [&](management::Context context, EventLoop& loop) {
    attach_options.client_network = &loop.get_network();
    return operation(context, names, attach_options);
  };
  ASSIGN_OR_RETURN(auto attachments,
                   run_with_cluster(options.get_timeout(), options, start_attach));
  std::set<std::string> reported_gateways;
  for (const Attachment& attachment : attachments) {
    if (!attachment.reachability && reported_gateways.insert(attachment.gateway).second) {
      print_notice(
          fmt::format("Warning: '{}' is attached at gateway '{}', which this host cannot reach: {}",
                      attachment.name, attachment.gateway, attachment.reachability.error()));
    }
    if (attachment.owner) {
      print_notice(fmt::format(
          "Client {1} is the owner of '{0}', so the writes of the new client {2} wait until it "
          "closes. To only read, attach with --read-only. To fence the owner, run 'caldera volume "
          "handover {0} --client {2}'.",
          attachment.name, *attachment.owner, attachment.client));
    }
  }
  return attachments;
}

void print_attachments(const GlobalOptions& options, const std::vector<Attachment>& attachments) {
  if (options.prints_json) {
    print_json(make_json_array(attachments, management::make_attachment_json));
    return;
  }
  for (const Attachment& attachment : attachments) {
    print_line(attachment.uri);
  }
}

Status attach_for_hypervisor(const GlobalOptions& options, const Arguments& arguments) {
  ASSIGN_OR_RETURN(const auto settings, HypervisorSettings::create(options, arguments.hypervisor));
  ASSIGN_OR_RETURN(const std::string authority_certificate, load_authority_certificate(options));
  AttachOptions attach_options = arguments.attach;
  attach_options.has_relay = true;
  ASSIGN_OR_RETURN(
      const auto attachments,
      attach_from_this_host(options, management::attach_volumes, arguments.names, attach_options));
  std::vector<HypervisorDisk> disks;
  disks.reserve(attachments.size());
  for (const Attachment& attachment : attachments) {
    disks.push_back({attachment.uri, arguments.attach.is_read_only, attachment.serial,
                     attachment.failover_addresses});
  }
  return settings.start_relays_and_print(disks, authority_certificate);
}

Status run_volume_attach(const GlobalOptions& options, const Arguments& arguments) {
  if (arguments.hypervisor.is_any_set()) {
    return attach_for_hypervisor(options, arguments);
  }
  ASSIGN_OR_RETURN(const auto attachments,
                   attach_from_this_host(options, management::attach_volumes, arguments.names,
                                         arguments.attach));
  print_attachments(options, attachments);
  return {};
}

Status run_snapshot_attach(const GlobalOptions& options, const Arguments& arguments) {
  ASSIGN_OR_RETURN(const auto names, management::parse_snapshot_names(arguments.names));
  ASSIGN_OR_RETURN(
      const auto attachments,
      attach_from_this_host(options, management::attach_snapshots, names, arguments.attach));
  print_attachments(options, attachments);
  return {};
}

// Each attachment numbers its clients from 0, so one number means unrelated clients of two volumes.
Result<management::ClientReference> get_revoked_client(const Arguments& arguments) {
  if (arguments.attachment_id && !arguments.revoked_client) {
    return make_error(ErrorCode::kInvalidArgument, "--attachment requires --client");
  }
  if (arguments.revoked_client && arguments.names.size() != 1) {
    return make_error(ErrorCode::kInvalidArgument, "--client takes one name, but got the {}",
                      describe_names("name", arguments.names));
  }
  return management::parse_client_reference(ClientId(arguments.revoked_client.value_or(0)),
                                            arguments.attachment_id);
}

std::string format_detach_verb(const Arguments& arguments) {
  return arguments.revoked_client ? fmt::format("Revoked client {} of", *arguments.revoked_client)
                                  : "Detached";
}

Status run_volume_detach(const GlobalOptions& options, const Arguments& arguments) {
  ASSIGN_OR_RETURN(const auto client, get_revoked_client(arguments));
  const auto detach =
      arguments.is_forced ? management::detach_volumes : management::detach_unused_volumes;
  RETURN_IF_ERROR(arguments.revoked_client
                      ? run_operation(options, management::revoke_volume_client,
                                      arguments.names.front(), client, arguments.is_forced)
                      : run_operation(options, detach, arguments.names));
  print_change(options, format_detach_verb(arguments), "volume", arguments.names);
  return {};
}

Status run_snapshot_detach(const GlobalOptions& options, const Arguments& arguments) {
  ASSIGN_OR_RETURN(const auto client, get_revoked_client(arguments));
  ASSIGN_OR_RETURN(const auto names, management::parse_snapshot_names(arguments.names));
  RETURN_IF_ERROR(
      arguments.revoked_client
          ? run_operation(options, management::revoke_snapshot_client, names.front(), client)
          : run_operation(options, management::detach_snapshots, names));
  print_change(options, format_detach_verb(arguments), "snapshot", arguments.names);
  return {};
}

Status run_handover(const GlobalOptions& options, const Arguments& arguments) {
  ASSIGN_OR_RETURN(const auto client, management::parse_client_reference(
                                          ClientId(arguments.new_owner), arguments.attachment_id));
  RETURN_IF_ERROR(run_operation(options, management::hand_over_volume, arguments.name, client));
  print_change(options, fmt::format("Client {} is the owner of", arguments.new_owner), "volume",
               {arguments.name});
  return {};
}

}  // namespace

Result<Attachment> attach_volume_from_this_host(const GlobalOptions& options,
                                                const std::string& name,
                                                const AttachOptions& attach_options) {
  ASSIGN_OR_RETURN(
      const auto attachments,
      attach_from_this_host(options, management::attach_volumes, {name}, attach_options));
  return attachments.front();
}

void add_volume_attachment_commands(Command& group) {
  Arguments& arguments = group.make_arguments<Arguments>();
  Command attach_command =
      group
          .add_command("attach", "Attach volumes, and print their NBD URIs", run_volume_attach,
                       arguments)
          .add_text_list("NAME", arguments.names, "The volumes")
          .add_optional_text("--gateway", arguments.attach.gateway,
                             "The gateway or gateway group (default: any gateway)")
          .add_optional_text("--format", arguments.hypervisor.format,
                             "What to print: uri, or qemu or libvirt for a guest on this host")
          .add_flag("--force", arguments.attach.is_forced, "Fence the holder and revoke its URIs")
          .add_flag("--shared", arguments.attach.is_shared, "Let all connections write")
          .add_flag("--read-only", arguments.attach.is_read_only, "The new client cannot write");
  add_hypervisor_options(attach_command, arguments.hypervisor);
  group.add_command("detach", "Detach volumes, and revoke their URIs", run_volume_detach, arguments)
      .add_text_list("NAME", arguments.names, "The volumes")
      .add_optional_count("--client", arguments.revoked_client, kRevokedClientDescription, 0,
                          kMaxClientNumber)
      .add_optional_text("--attachment", arguments.attachment_id, kAttachmentDescription)
      .add_flag("--force", arguments.is_forced,
                "Also if that fails the I/O of an owner or a writer");
  group
      .add_command("handover", "Fence the owner, and make a client the owner", run_handover,
                   arguments)
      .add_text("NAME", arguments.name, "The volume")
      .add_count("--client", arguments.new_owner, "The new owner, as 'volume info' lists it", 0,
                 kMaxClientNumber, Presence::kRequired)
      .add_optional_text("--attachment", arguments.attachment_id, kAttachmentDescription);
}

void add_snapshot_attachment_commands(Command& group) {
  Arguments& arguments = group.make_arguments<Arguments>();
  const std::string names_description = "The snapshots, as VOLUME@SNAPSHOT";
  group
      .add_command("attach", "Attach snapshots, and print read-only URIs", run_snapshot_attach,
                   arguments)
      .add_text_list("NAME", arguments.names, names_description)
      .add_optional_text("--gateway", arguments.attach.gateway, "The gateway (default: any)");
  group
      .add_command("detach", "Detach snapshots, and revoke their URIs", run_snapshot_detach,
                   arguments)
      .add_text_list("NAME", arguments.names, names_description)
      .add_optional_count("--client", arguments.revoked_client, kRevokedClientDescription, 0,
                          kMaxClientNumber)
      .add_optional_text("--attachment", arguments.attachment_id, kAttachmentDescription);
}

}  // namespace caldera::cli
