#include "metadata/request_forwarding.h"

#include "base/counters.h"
#include "base/protobuf.h"
#include "metadata/cluster/service_role.h"
#include "protocol/cluster_methods.h"
#include "runtime/task_scope.h"

namespace caldera {
namespace {

// Longer than an election. After it, the client tries a replica that may not be cut off.
constexpr Duration kMaxElectionWait = 200ms;

// Each message from the leader ends a suspicion.
constexpr Duration kSuspicionInterval = 50ms;

const Counter kRequestsForwarded("shard_requests_forwarded");

struct ForwardedCall final : rpc::Call {
  void handle_reply(const Result<rpc::IncomingMessage>& reply) override {
    finish(reply ? Result<std::string>(to_string_view(reply->body))
                 : std::unexpected(reply.error()));
  }

  void finish(Result<std::string> value) {
    if (!result) {
      result = std::move(value);
      finished.notify_all();
    }
  }

  std::optional<Result<std::string>> result;
  WaitQueue finished;
};

// Only the client repeats a request, because it must know of each attempt with an unknown outcome.
Task<> fail_after_election(raft::Group& group, std::string leader, ForwardedCall& call) {
  co_await group.wait_for_other_leader(leader);
  call.finish(std::unexpected(
      Error{ErrorCode::kUnavailable,
            fmt::format("{} lost the leadership before it answered a forwarded request", leader),
            group.find_leader()}));
}

// The leader sees only the role of this node.
Status check_caller_role(const proto::ForwardRequest& request, Role caller_role) {
  if (!methods::is_forwardable(ShardId(request.shard()), request.method_id()) ||
      (rpc::get_caller_roles(request.method_id()) & to_role_set(caller_role)) == 0) {
    return make_error(ErrorCode::kPermissionDenied, "method_id {} is not forwarded for the role {}",
                      request.method_id(), format_role(caller_role));
  }
  if (request.method_id() != methods::kServiceHeartbeat.id) {
    return {};
  }
  ASSIGN_OR_RETURN(const auto heartbeat,
                   parse_message<proto::ServiceHeartbeatRequest>(to_bytes(request.request())));
  return check_service_role(heartbeat, caller_role);
}

}  // namespace

Task<Result<rpc::Reply<proto::ForwardResponse>>> forward_request(
    raft::Group* group, rpc::Client& rpc, rpc::Received<proto::ForwardRequest> request) {
  const proto::ForwardRequest& body = request.body;
  const rpc::RawMethod method{static_cast<uint16_t>(body.method_id())};
  CO_RETURN_IF_ERROR(check_caller_role(body, request.caller_role));
  if (group == nullptr) {
    co_return make_error(ErrorCode::kNotLeader, "group {} is not open", body.shard());
  }
  ForwardedCall call;
  TaskScope tasks;
  tasks.spawn(group->wait_for_other_leader(""));
  if (!tasks.empty()) {
    co_await tasks.wait_for_next(get_time() + kMaxElectionWait);
    co_return std::unexpected(group->make_not_leader_error());
  }
  const std::string leader = group->find_leader();
  if (group->is_leader() || std::ranges::count(body.silent_replicas(), leader) == 0) {
    co_return std::unexpected(group->make_not_leader_error());
  }
  kRequestsForwarded.add();
  CO_ASSIGN_OR_RETURN(Address address, parse_address(leader));
  rpc::Channel(rpc, std::move(address))
      .start_call(call, method, {.body = to_bytes(body.request())}, body.timeout_ms() * 1ms);
  tasks.spawn(fail_after_election(*group, leader, call));
  while (!call.result) {
    if (methods::is_on_data_path(method.id)) {
      group->suspect_leader();
    }
    co_await call.finished.wait_for(kSuspicionInterval);
  }
  rpc::Reply<proto::ForwardResponse> reply;
  CO_ASSIGN_OR_RETURN(*reply.body.mutable_response(), *std::move(call.result));
  reply.body.set_leader_address(leader);
  co_return reply;
}

}  // namespace caldera
