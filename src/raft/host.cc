#include "raft/host.h"

#include "base/protobuf.h"
#include "raft/hosted_group.h"
#include "raft/methods.h"
#include "rpc/server.h"

namespace caldera::raft {
namespace {

Result<std::vector<std::string>> format_members(const std::vector<Address>& addresses) {
  std::vector<std::string> members;
  for (const Address& address : addresses) {
    std::string member = format_address(address);
    if (std::ranges::find(members, member) != members.end()) {
      return make_error(ErrorCode::kInvalidArgument, "initial member {} is listed twice", member);
    }
    members.push_back(std::move(member));
  }
  return members;
}

class SharedLogHost final : public Host {
 public:
  SharedLogHost(Runtime runtime, std::unique_ptr<Store> store, rpc::Server& server,
                const HostOptions& options)
      : store_(std::move(store)),
        transport_(runtime, options),
        context_{options.replica, format_address(options.address), runtime.random, *store_,
                 transport_} {
    server.handle(kDeliverMessages, [this](const rpc::IncomingMessage& batch, rpc::Responder) {
      transport_.handle_batch(batch);
    });
    server.handle(kMeasureLinks, [this](proto::MeasureLinksRequest request) {
      return transport_.get_link_monitor().measure_node(std::move(request));
    });
    server.handle(kSendCheckpointPiece, [this](proto::CheckpointPiece piece) {
      return transport_.handle_checkpoint_piece(std::move(piece));
    });
    server.handle(kWatchPeer, [](proto::Empty) { return Transport::handle_watch(); });
    server.handle(kGetHostReport, [this](proto::HostReportRequest request) {
      return request.address().empty() ? make_report(std::move(request))
                                       : forward_report_request(std::move(request));
    });
    handle_notification(server, kForwardVote, &Transport::handle_forwarded_vote);
    handle_notification(server, kReportSilence, &Transport::handle_silence_report);
    server.handle(kDeclareLost, [this](proto::LostReplicas replicas) {
      return declare_lost(std::move(replicas));
    });
    server.set_stored_revocations_getter([this] {
      return parse_message<rpc::proto::RevocationList>(to_bytes(store_->get_revocations()));
    });
  }

  Result<std::unique_ptr<Group>> open_group(GroupId id, StateMachine& state_machine,
                                            std::vector<Address> initial_members) override {
    if (transport_.get_clients().contains(id)) {
      return make_error(ErrorCode::kAlreadyExists, "Raft group {} is already open", id);
    }
    ASSIGN_OR_RETURN(const std::vector<std::string> members, format_members(initial_members));
    StoredGroup& stored = store_->get_stored_group(id);
    if (stored.state.hard_state.was_damaged() && !stored.state.hard_state.was_discarded() &&
        stored.state.log.empty() && members.size() == 1) {
      return make_error(ErrorCode::kCorrupt,
                        "the Raft log was damaged, and group {} has no other replica", id);
    }
    if (stored.state.hard_state.replica_id() == 0) {
      stored.state.hard_state.set_replica_id(derive_replica_id(id));
    }
    std::vector<std::string> initial_pieces = read_all_pieces(*state_machine.capture_checkpoint());
    if (stored.state.log.get_prefix_index() > 0) {
      RETURN_IF_ERROR(restore_state_machine(state_machine, std::move(stored.pieces)));
    }
    return std::make_unique<HostedGroup>(context_, id, state_machine, members,
                                         std::exchange(stored, StoredGroup()).state,
                                         std::move(initial_pieces));
  }

  std::vector<GroupId> list_stored_groups() const override { return store_->list_stored_groups(); }

  void raise_format_version(FormatVersion version) override {
    store_->raise_format_version(version);
  }

  void store_revocations(std::string revocations) override {
    store_->store_revocations(std::move(revocations));
  }

  const std::string& get_stored_revocations() const override { return store_->get_revocations(); }

  rpc::Client& get_rpc() override { return transport_.get_rpc(); }

  Task<Error> wait_for_failure() override { return store_->wait_for_failure(); }

 private:
  template <typename Request, typename Handler>
  void handle_notification(rpc::Server& server, rpc::Method<Request, void> method,
                           Handler handler) {
    server.handle(rpc::RawMethod{method.id},
                  [this, handler](const rpc::IncomingMessage& message, rpc::Responder) {
                    if (const Result<Request> request = parse_message<Request>(message.body)) {
                      std::invoke(handler, transport_, *request);
                    }
                  });
  }

  Task<Result<proto::HostReport>> forward_report_request(proto::HostReportRequest request) {
    if (!transport_.is_member(request.group(), request.address())) {
      co_return make_error(ErrorCode::kInvalidArgument, "{} is not a member of group {}",
                           request.address(), request.group());
    }
    co_return co_await transport_.load_host_report(request.address(), request.group());
  }

  // The first replica of a group on a disk has an id that follows from that of group 0. A copy of
  // the disk from before the group existed then answers as an old copy of that replica, and not as
  // a blank disk. Returns 0, for a random id, if group 0 is not open.
  uint64_t derive_replica_id(GroupId id) const {
    const auto client = transport_.get_clients().find(0);
    return client == transport_.get_clients().end()
               ? 0
               : client->second->make_report().hard_state().replica_id() + id;
  }

  Task<Result<proto::HostReport>> make_report(proto::HostReportRequest request) const {
    proto::HostReport report;
    report.set_address(context_.address);
    if (const std::optional<Error>& damage = store_->get_damage()) {
      report.set_disk_damage(damage->message);
    }
    for (const auto& [id, client] : transport_.get_clients()) {
      if (!request.has_group() || request.group() == id) {
        *report.add_replicas() = client->make_report();
      }
    }
    co_return report;
  }

  Task<Result<proto::Empty>> declare_lost(proto::LostReplicas replicas) {
    for (const auto& [id, client] : transport_.get_clients()) {
      client->declare_lost(replicas);
    }
    co_return proto::Empty();
  }

  std::unique_ptr<Store> store_;
  Transport transport_;
  HostContext context_;
};

}  // namespace

Task<Result<std::unique_ptr<Host>>> Host::open(Runtime runtime, Disk& disk, rpc::Server& server,
                                               HostOptions options) {
  CO_ASSIGN_OR_RETURN(
      std::unique_ptr<Store> store,
      co_await Store::open(disk, runtime.random, options.store, options.wait_until_replicated));
  co_return std::make_unique<SharedLogHost>(runtime, std::move(store), server, options);
}

}  // namespace caldera::raft
