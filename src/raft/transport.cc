#include "raft/transport.h"

#include "base/log.h"
#include "raft/methods.h"

namespace caldera::raft {
namespace {

constexpr size_t kMaxBatchPayloadSize = 4 * kMiB;
constexpr Duration kWatchDuration = 10s;
constexpr Duration kWatchRetryDelay = 100ms;
constexpr Duration kCheckpointPieceTimeout = 60s;

}  // namespace

Transport::Transport(Runtime runtime, std::string address)
    : address_(std::move(address)), rpc_(runtime), send_batches_([this] {
        for (auto& [name, peer] : peers_) {
          send_batch(peer);
        }
      }) {}

Transport::Peer* Transport::find_or_add_peer(const std::string& address) {
  if (const auto known = peers_.find(address); known != peers_.end()) {
    return &known->second;
  }
  Result<Address> parsed = parse_address(address);
  if (!parsed) {
    log_warning("raft_peer_ignored", {{"error", parsed.error()}});
    return nullptr;
  }
  Peer& peer = peers_[address];
  peer.address = *std::move(parsed);
  peer.batch.set_sender(address_);
  return &peer;
}

void Transport::send_message(GroupId id, Envelope envelope) {
  Peer* peer = find_or_add_peer(envelope.peer);
  if (peer == nullptr) {
    return;
  }
  envelope.message.set_group(id);
  envelope.message.set_entry_count(envelope.entries.size());
  *peer->batch.add_messages() = std::move(envelope.message);
  for (const Entry& entry : envelope.entries) {
    peer->payload.push_back(entry.get_encoded());
    peer->payload_size += entry.get_encoded().size();
  }
  if (peer->payload_size >= kMaxBatchPayloadSize) {
    send_batch(*peer);
  }
  send_batches_.schedule_last();
}

void Transport::send_batch(Peer& peer) {
  if (peer.batch.messages_size() > 0) {
    rpc_.notify(peer.address, kDeliverMessages, peer.batch, std::exchange(peer.payload, {}));
    peer.batch.clear_messages();
    peer.payload_size = 0;
  }
}

void Transport::handle_batch(rpc::Received<proto::MessageBatch> batch) {
  const std::string& sender = batch.body.sender();
  Peer* peer = find_or_add_peer(sender);
  const Result<std::vector<Entry>> entries = Entry::parse_all(batch.payload.get_bytes());
  if (!entries) {
    log_warning("raft_batch_dropped", {{"sender", sender}, {"error", entries.error()}});
  }
  if (peer == nullptr || !entries) {
    return;
  }
  std::span<const Entry> remaining = *entries;
  for (proto::Message& message : *batch.body.mutable_messages()) {
    if (message.entry_count() > remaining.size()) {
      log_warning("raft_batch_dropped", {{"sender", sender},
                                         {"entry_count", message.entry_count()},
                                         {"remaining_count", remaining.size()}});
      return;
    }
    const std::span<const Entry> taken = remaining.first(message.entry_count());
    remaining = remaining.subspan(taken.size());
    if (message.has_append_request() && !peer->is_watched) {
      watches_.spawn(watch_peer(sender, *peer));
    }
    if (const auto client = clients_.find(message.group()); client != clients_.end()) {
      client->second->receive_message({sender, std::move(message), {taken.begin(), taken.end()}});
    }
  }
}

Task<> Transport::watch_peer(std::string address, Peer& peer) {
  peer.is_watched = true;
  const auto reply = co_await rpc_.call(peer.address, kWatchPeer, proto::Empty(), {},
                                        {.timeout = 2 * kWatchDuration});
  if (has_error(reply, ErrorCode::kUnavailable)) {
    for (const auto& [id, client] : clients_) {
      client->report_unreachable(address);
    }
  }
  if (!reply) {
    co_await sleep_for(kWatchRetryDelay);
  }
  peer.is_watched = false;
}

Task<Result<proto::Empty>> Transport::handle_watch() {
  co_await sleep_for(kWatchDuration);
  co_return proto::Empty();
}

Task<Status> Transport::send_checkpoint_piece(std::string address, proto::CheckpointPiece piece) {
  CO_ASSIGN_OR_RETURN(const Address parsed, parse_address(address));
  CO_RETURN_IF_ERROR(
      co_await rpc_.call(parsed, kSendCheckpointPiece, piece, {},
                         {.timeout = kCheckpointPieceTimeout, .lane = rpc::Lane::kBulk}));
  co_return Status();
}

Task<Result<proto::Empty>> Transport::handle_checkpoint_piece(proto::CheckpointPiece piece) {
  const auto client = clients_.find(piece.group());
  if (client == clients_.end()) {
    co_return make_error(ErrorCode::kNotFound, "Raft group {} is not open", piece.group());
  }
  CO_RETURN_IF_ERROR(co_await client->second->receive_checkpoint_piece(std::move(piece)));
  co_return proto::Empty();
}

}  // namespace caldera::raft
