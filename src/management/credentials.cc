#include "management/credentials.h"

#include <charconv>

#include "management/health.h"
#include "management/requests.h"
#include "management/statistics_client.h"
#include "protocol/cluster_management_methods.h"
#include "rpc/revocation_list.h"

namespace caldera::management {
namespace {

constexpr Duration kPollInterval = 500ms;

Task<NodeCredential> load_node_credential(Context context, StatisticsClient& statistics,
                                          NodeInfo node) {
  const Result<CredentialReport> report = co_await statistics.fetch_credential_report(node);
  if (!report) {
    co_return NodeCredential{std::move(node)};
  }
  const Revocations& revocations = context.cluster.get_runtime().network.get_revocations();
  co_return NodeCredential{std::move(node), report->identity,
                           !report->revocations.includes(revocations)};
}

std::vector<std::string> list_matching_nodes(
    std::span<const NodeCredential> credentials,
    const std::function<bool(const NodeCredential&)>& is_match) {
  std::vector<std::string> names;
  for (const NodeCredential& credential : credentials) {
    if (is_match(credential)) {
      names.push_back(credential.node.name);
    }
  }
  return names;
}

Task<Status> check_credentials_unused(Context context, const Revocations& revocations) {
  const auto is_revoked = [&](const NodeCredential& credential) {
    return credential.identity && revocations.contains(*credential.identity);
  };
  CO_ASSIGN_OR_RETURN(const auto credentials, co_await list_node_credentials(context));
  if (const auto names = list_matching_nodes(credentials, is_revoked); !names.empty()) {
    co_return make_error(ErrorCode::kConflict,
                         "these running nodes use the credentials: {}. Restart them with new ones "
                         "first, or disconnect them with --force",
                         format_name_list(names));
  }
  const auto is_unknown = [](const NodeCredential& credential) { return !credential.identity; };
  if (const auto names = list_matching_nodes(credentials, is_unknown); !names.empty()) {
    co_return make_error(ErrorCode::kConflict,
                         "these nodes do not answer, and may use the credentials: {}. Start or "
                         "remove them first, or revoke with --force",
                         format_name_list(names));
  }
  co_return Status();
}

Task<Status> wait_until_nodes_have_revocations(Context context) {
  while (true) {
    CO_ASSIGN_OR_RETURN(const auto credentials, co_await list_node_credentials(context));
    const auto names = list_matching_nodes(credentials, &NodeCredential::lacks_revocations);
    if (names.empty()) {
      co_return Status();
    }
    if (get_time() + 2 * kPollInterval >= context.deadline) {
      co_return make_error(ErrorCode::kUnavailable,
                           "the revocation is recorded, but has not reached these nodes yet: {}",
                           format_name_list(names));
    }
    co_await sleep_for(kPollInterval);
  }
}

}  // namespace

Result<uint64_t> parse_serial_number(std::string_view text) {
  uint64_t serial_number = 0;
  if (text.size() != kSerialNumberLength ||
      std::from_chars(text.begin(), text.end(), serial_number, 16).ptr != text.end()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{:?} is not a serial number of {} hexadecimal digits", text,
                      kSerialNumberLength);
  }
  return serial_number;
}

Task<Result<std::vector<NodeCredential>>> list_node_credentials(Context context) {
  CO_ASSIGN_OR_RETURN(const std::vector<NodeInfo> nodes, co_await list_nodes(context));
  StatisticsClient statistics(context);
  std::vector<Task<NodeCredential>> loads;
  loads.reserve(nodes.size());
  for (const NodeInfo& node : nodes) {
    loads.push_back(load_node_credential(context, statistics, node));
  }
  co_return co_await wait_for_all(std::move(loads));
}

Task<Status> revoke_credentials(Context context, Revocations revocations, bool is_forced) {
  // A node that this revocation disconnects counts as up for a few seconds, and never answers.
  context.query_timeout = kDefaultQueryTimeout;
  if (!is_forced) {
    CO_RETURN_IF_ERROR(co_await check_credentials_unused(context, revocations));
  }
  CO_RETURN_IF_ERROR(co_await record_command(context));
  CO_RETURN_IF_ERROR(co_await call_cluster_group(context, methods::kRevokeCredentials,
                                                 rpc::encode_revocations(revocations)));
  context.cluster.get_runtime().network.add_revocations(revocations);
  co_return co_await wait_until_nodes_have_revocations(context);
}

}  // namespace caldera::management
