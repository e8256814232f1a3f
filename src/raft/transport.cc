#include "raft/transport.h"

#include <set>

#include "base/log.h"
#include "raft/configuration.h"
#include "raft/methods.h"
#include "rpc/builtin_methods.h"
#include "runtime/backoff.h"

namespace caldera::raft {
namespace {

constexpr size_t kMaxBatchPayloadSize = 4 * kMiB;
constexpr Duration kWatchDuration = 10s;
constexpr Duration kWatchRetryDelay = 100ms;
constexpr Duration kCheckpointPieceTimeout = 60s;
constexpr Backoff kKeepAliveInterval{.min_delay = 1s, .max_delay = 10s};

}  // namespace

Transport::Transport(Runtime runtime, const HostOptions& options)
    : address_(format_address(options.address)),
      rpc_(runtime),
      link_monitor_(rpc_, runtime.random, options),
      send_batches_([this] {
        for (Peer* peer : peers_with_batches_) {
          send_batch(*peer);
        }
        peers_with_batches_.clear();
      }) {
  tasks_.spawn(keep_members_connected());
}

Transport::Peer* Transport::find_or_add_peer(std::string_view address) {
  if (const auto known = peers_.find(address); known != peers_.end()) {
    return &known->second;
  }
  const Result<Address> parsed = parse_address(address);
  if (!parsed) {
    log_warning("raft_peer_ignored", {{"error", parsed.error()}});
    return nullptr;
  }
  const std::string name(address);
  Peer peer{name, rpc::Channel(rpc_, *parsed), link_monitor_.add_link(name, *parsed)};
  return &peers_.emplace(name, std::move(peer)).first->second;
}

void Transport::send_message(GroupId id, const Message& message) {
  Peer* peer = find_or_add_peer(message.peer);
  if (peer == nullptr) {
    return;
  }
  if (!message.forwarder.empty()) {
    CALDERA_ASSERT(message.entries.empty());
    proto::ForwardedVote vote;
    vote.set_sender(address_);
    vote.set_forwarder(message.forwarder);
    vote.set_recipient(message.peer);
    encode_message(id, message, *vote.mutable_message());
    if (const Result<Address> forwarder = parse_address(message.forwarder)) {
      rpc_.notify(*forwarder, kForwardVote, vote);
    }
  }
  if (peer->batch.empty()) {
    peer->batch.append(sizeof(LinkHeader), '\0').append(address_);
    peers_with_batches_.push_back(peer);
    send_batches_.schedule_last();
  }
  encode_message(id, message, peer->batch);
  for (const Entry& entry : message.entries) {
    peer->payload.push_back(entry.get_encoded());
    peer->payload_size += entry.get_encoded().size();
  }
  if (peer->payload_size >= kMaxBatchPayloadSize) {
    send_batch(*peer);
  }
}

void Transport::send_batch(Peer& peer) {
  if (!peer.batch.empty()) {
    copy_bytes(get_record_bytes(link_monitor_.make_header(peer.link, get_cached_time())),
               std::as_writable_bytes(std::span(peer.batch)));
    peer.channel.notify(kDeliverMessages, {.body = to_bytes(peer.batch), .payload = peer.payload});
    peer.batch.clear();
    peer.payload.clear();
    peer.payload_size = 0;
  }
}

void Transport::handle_batch(const rpc::IncomingMessage& batch) {
  if (const Status status = deliver_batch(batch.body, batch.payload); !status) {
    log_warning("raft_batch_dropped", {{"error", status.error()}});
  }
  received_message_.entries.clear();
}

Status Transport::deliver_batch(ByteSpan bytes, ByteSpan entry_bytes) {
  if (bytes.size() < sizeof(LinkHeader) ||
      bytes.size() < sizeof(LinkHeader) + load_record<LinkHeader>(bytes).address_size) {
    return make_error(ErrorCode::kCorrupt, "a batch of {} bytes is truncated", bytes.size());
  }
  const auto header = load_record<LinkHeader>(bytes);
  Peer* peer = find_or_add_peer(to_string_view(bytes.subspan(sizeof(header), header.address_size)));
  if (peer == nullptr) {
    return {};
  }
  Message& message = received_message_;
  message.peer = peer->address;
  message.link = link_monitor_.record_header(peer->link, header, get_cached_time());
  for (bytes = bytes.subspan(sizeof(header) + header.address_size); !bytes.empty();) {
    ASSIGN_OR_RETURN(const GroupId group, decode_message(bytes, entry_bytes, message));
    if (message.has_body<AppendRequest>() && !peer->is_watched) {
      tasks_.spawn(watch_peer(*peer));
    }
    if (const auto client = clients_.find(group); client != clients_.end()) {
      client->second->receive_message(message);
    }
  }
  return {};
}

bool Transport::is_member(GroupId id, std::string_view address) const {
  const auto client = clients_.find(id);
  return client != clients_.end() &&
         find_member(client->second->get_configuration(), address) != nullptr;
}

void Transport::handle_forwarded_vote(const proto::ForwardedVote& vote) {
  Message message{.peer = vote.sender(), .forwarder = vote.forwarder()};
  ByteSpan bytes = to_bytes(vote.message());
  ByteSpan entry_bytes;
  const Result<GroupId> group = decode_message(bytes, entry_bytes, message);
  if (!group || !clients_.contains(*group) ||
      !message.has_body<VoteRequest, VoteResponse, StaleTerm>()) {
    return;
  }
  if (vote.recipient() == address_) {
    clients_.at(*group)->receive_message(message);
  } else if (const Result<Address> recipient = parse_address(vote.recipient());
             recipient && vote.forwarder() == address_ && is_member(*group, vote.recipient())) {
    rpc_.notify(*recipient, kForwardVote, vote);
  }
}

void Transport::send_silence_report(const std::string& address,
                                    const proto::SilenceReport& report) {
  if (const Result<Address> parsed = parse_address(address)) {
    rpc_.notify(*parsed, kReportSilence, report);
  }
}

void Transport::handle_silence_report(proto::SilenceReport report) {
  if (const auto client = clients_.find(report.group()); client != clients_.end()) {
    client->second->record_silences(std::move(report));
  }
}

// An election would otherwise start with a TLS handshake between each pair of followers.
Task<> Transport::keep_members_connected() {
  for (size_t count = 1;; ++count) {
    co_await sleep_for(kKeepAliveInterval.get_delay(count));
    std::set<std::string_view> addresses{address_};
    for (const auto& [id, client] : clients_) {
      for (const proto::Member& member : client->get_configuration().members()) {
        if (!addresses.insert(member.address()).second) {
          continue;
        }
        if (const Result<Address> address = parse_address(member.address())) {
          rpc_.notify(*address, rpc::kKeepAlive, {});
        }
      }
    }
  }
}

Task<> Transport::watch_peer(Peer& peer) {
  peer.is_watched = true;
  const auto reply = co_await rpc_.call(peer.channel.get_address(), kWatchPeer, proto::Empty(), {},
                                        {.timeout = 2 * kWatchDuration});
  if (has_error(reply, ErrorCode::kUnavailable)) {
    for (const auto& [id, client] : clients_) {
      client->report_unreachable(peer.address);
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

Task<Result<proto::HostReport>> Transport::load_host_report(std::string address, GroupId id,
                                                            std::string forwarder,
                                                            Duration timeout) {
  CO_ASSIGN_OR_RETURN(const Address parsed, parse_address(forwarder.empty() ? address : forwarder));
  proto::HostReportRequest request;
  request.set_group(id);
  request.set_address(forwarder.empty() ? "" : address);
  CO_ASSIGN_OR_RETURN(
      auto response, co_await rpc_.call(parsed, kGetHostReport, request, {}, {.timeout = timeout}));
  if (!forwarder.empty() && response.body.address() != address) {
    co_return make_error(ErrorCode::kUnsupported, "{} does not load the report of {}", forwarder,
                         address);
  }
  co_return std::move(response.body);
}

Task<Result<proto::ReplicaReport>> Transport::load_report(std::string address, GroupId id,
                                                          std::string forwarder, Duration timeout) {
  CO_ASSIGN_OR_RETURN(const proto::HostReport host,
                      co_await load_host_report(address, id, std::move(forwarder), timeout));
  const auto& replicas = host.replicas();
  const auto replica = std::ranges::find(replicas, id, &proto::ReplicaReport::group);
  if (replica == replicas.end() || !host.disk_damage().empty()) {
    co_return make_error(ErrorCode::kNotFound, "{} has no intact replica of group {}", address, id);
  }
  co_return *replica;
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
