#include "gateway/shard_session.h"

#include "base/log.h"
#include "base/scope_exit.h"
#include "protocol/shard_methods.h"

namespace caldera {

Task<Result<std::shared_ptr<ShardSession>>> ShardSession::open(ClusterClient& cluster,
                                                               ShardId shard, std::string owner) {
  auto result = std::make_shared<ShardSession>();
  CO_ASSIGN_OR_RETURN(
      result->session_,
      co_await Session::open(cluster, shard, std::move(owner),
                             std::bind_front(&ShardSession::handle_renewal, result.get())));
  co_return result;
}

Task<Result<ShardSession::OpenedAttachment>> ShardSession::open_attachment(
    proto::OpenAttachmentRequest request, std::shared_ptr<WaitQueue> state_changed) {
  const AttachmentId attachment(request.attachment());
  const auto opening = opening_attachments_.insert(attachment);
  const ScopeExit end_opening([&] { opening_attachments_.erase(opening); });
  CO_ASSIGN_OR_RETURN(auto description,
                      co_await session_->call(methods::kOpenAttachment, std::move(request)));
  auto hold = std::make_shared<Hold>();
  hold->session = shared_from_this();
  hold->attachment = attachment;
  hold->epoch = Epoch(description.epoch());
  hold->state_changed = std::move(state_changed);
  // The revocation may have overtaken the response.
  hold->is_ended = session_->is_closed() || revoked_holds_.contains({attachment, hold->epoch});
  holds_.push_back(*hold);
  co_return OpenedAttachment{std::move(description), std::move(hold)};
}

Task<> ShardSession::release_hold(AttachmentId attachment, Epoch epoch) {
  releasing_holds_.emplace(attachment, epoch);
  proto::ReleaseHoldRequest request;
  request.mutable_hold()->set_attachment(attachment.value);
  request.mutable_hold()->set_epoch(epoch.value);
  if (const auto result = co_await session_->call(methods::kReleaseHold, request); !result) {
    log_debug("hold not released: attachment={} epoch={}: {}", attachment, epoch, result.error());
  }
  releasing_holds_.erase({attachment, epoch});
}

std::set<ShardSession::HoldId> ShardSession::parse_holds(
    const google::protobuf::RepeatedPtrField<proto::Hold>& messages) {
  std::set<HoldId> holds;
  for (const proto::Hold& message : messages) {
    holds.emplace(message.attachment(), message.epoch());
  }
  return holds;
}

void ShardSession::handle_renewal(const Result<proto::RenewSessionResponse>& renewal) {
  renewed_.notify_all();
  if (!renewal) {
    for (Hold& hold : holds_) {
      hold.end();
    }
    return;
  }
  revoked_holds_ = parse_holds(renewal->revoked_holds());
  const std::set<HoldId> holds_to_destage = parse_holds(renewal->holds_to_destage());
  if (revoked_holds_.empty() && holds_to_destage.empty()) {
    return;
  }
  // A delayed duplicate of an open can create a hold after its volume has closed.
  std::set<HoldId> unserved_holds = holds_to_destage;
  for (Hold& hold : holds_) {
    const HoldId id{hold.attachment, hold.epoch};
    if (revoked_holds_.contains(id)) {
      hold.end();
    }
    if (holds_to_destage.contains(id)) {
      hold.request_destage();
    }
    unserved_holds.erase(id);
  }
  unserved_holds.insert(revoked_holds_.begin(), revoked_holds_.end());
  // A hold whose open is still unanswered stays unreleased, so that the shard keeps listing it.
  for (const auto& [attachment, epoch] : unserved_holds) {
    if (!opening_attachments_.contains(attachment) &&
        !releasing_holds_.contains({attachment, epoch})) {
      start_release(attachment, epoch);
    }
  }
}

SessionTable::SessionTable(ClusterClient& cluster, std::string owner)
    : cluster_(cluster), owner_(std::move(owner)) {}

Task<Result<std::shared_ptr<ShardSession>>> SessionTable::get_session(ShardId shard) {
  while (opening_shards_.contains(shard)) {
    co_await open_finished_.wait();
  }
  if (const auto position = sessions_.find(shard);
      position != sessions_.end() && !position->second->get_session().is_closed()) {
    co_return position->second;
  }
  opening_shards_.insert(shard);
  const ScopeExit end_opening([&] {
    opening_shards_.erase(shard);
    open_finished_.notify_all();
  });
  CO_ASSIGN_OR_RETURN(auto session, co_await ShardSession::open(cluster_, shard, owner_));
  co_return sessions_[shard] = std::move(session);
}

Task<> SessionTable::close_sessions(Instant deadline) {
  const auto sessions = std::exchange(sessions_, {});
  std::vector<Task<Status>> closes;
  closes.reserve(sessions.size());
  for (const auto& [shard, session] : sessions) {
    closes.push_back(session->get_session().close(deadline));
  }
  for (const Status& status : co_await wait_for_all(std::move(closes))) {
    if (!status) {
      log_warning("session not closed: {}", status.error());
    }
  }
}

}  // namespace caldera
