#include "gateway/confirmation_quorum.h"

#include <algorithm>

namespace caldera {
namespace {

// A survey finds faster replicas. The second interval applies after a round has failed.
constexpr Duration kSurveyInterval = 1s;
constexpr Duration kSurveyRetryInterval = 100ms;

// The timeout of a round. No promise depends on it.
constexpr Duration kMinTimeout = 5ms;
constexpr Duration kMaxTimeout = kDataPathHedgeDelay;
constexpr int kTimeoutLatencyFactor = 4;
constexpr int kLatencySmoothingFactor = 8;

}  // namespace

Task<bool> ConfirmationQuorum::confirm_session(SessionId session, bool flushes) {
  const Instant now = get_time();
  const bool is_survey =
      now >= survey_time_ + (has_failed_since_survey_ ? kSurveyRetryInterval : kSurveyInterval);
  if (is_survey) {
    survey_time_ = now;
    has_failed_since_survey_ = false;
    update_replicas();
  }
  if (is_survey || has_quorum_) {
    round_time_ = now;
    start_round(session, is_survey, flushes);
  }
  // The reports of a round that has started earlier confirm nothing for this call.
  const bool awaits_round = std::exchange(has_quorum_, false);
  if (awaits_round && std::ranges::any_of(replicas_, &Replica::is_pending)) {
    co_await round_finished_.wait_until(
        now + std::min(kMinTimeout + kTimeoutLatencyFactor * mean_latency_, kMaxTimeout));
  }
  const bool is_confirmed = awaits_round && is_confirmed_;
  has_failed_since_survey_ |= !is_confirmed;
  co_return is_confirmed;
}

void ConfirmationQuorum::update_replicas() {
  const std::vector<proto::GroupLayout>& layouts = cluster_.get_group_layouts();
  const auto layout = std::ranges::find(layouts, shard_.value, &proto::GroupLayout::id);
  replicas_.clear();
  if (layout == layouts.end()) {
    return;
  }
  for (const std::string& text : layout->replica_addresses()) {
    if (const Result<Address> address = parse_address(text)) {
      replicas_.emplace_back(*this, *address);
    }
  }
}

void ConfirmationQuorum::start_round(SessionId session, bool is_survey, bool flushes) {
  const ConfirmSessionRequest request{.shard = shard_.value, .session = session};
  is_confirmed_ = false;
  for (Replica& replica : replicas_) {
    replica.cancel();
    replica.report.reset();
    if (is_survey || replica.is_selected) {
      replica.channel.start_call(replica, methods::kConfirmSession,
                                 {.body = get_record_bytes(request), .flushes = flushes});
    }
  }
}

// An error, such as that of release 0.3.0 for the unknown method, counts as no report.
void ConfirmationQuorum::Replica::handle_reply(const Result<rpc::IncomingMessage>& reply) {
  if (reply && reply->body.size() >= sizeof(ConfirmSessionHeader)) {
    if (auto nonces = parse_records<uint64_t>(
            to_string_view(reply->body.subspan(sizeof(ConfirmSessionHeader))))) {
      report = load_record<ConfirmSessionHeader>(reply->body);
      follower_nonces = *std::move(nonces);
    }
  }
  owner.evaluate_reports();
}

void ConfirmationQuorum::evaluate_reports() {
  if (is_confirmed_) {
    return;
  }
  is_confirmed_ = std::ranges::any_of(replicas_, [this](const Replica& replica) {
    return replica.report && replica.report->is_leader != 0 && select_quorum(replica);
  });
  if (const Duration latency = get_cached_time() - round_time_;
      is_confirmed_ && latency < kMaxTimeout) {
    has_quorum_ = true;
    mean_latency_ += (latency - mean_latency_) / kLatencySmoothingFactor;
  }
  if (is_confirmed_ || std::ranges::none_of(replicas_, &Replica::is_pending)) {
    round_finished_.notify_all();
  }
}

// Returns whether the selection is a quorum. It counts boot nonces, because two addresses may reach
// one process.
bool ConfirmationQuorum::select_quorum(const Replica& leader) {
  for (Replica& replica : replicas_) {
    replica.is_selected = &replica == &leader;
  }
  uint32_t missing_count = leader.report->required_follower_count;
  for (const uint64_t nonce : leader.follower_nonces) {
    const auto follower = std::ranges::find_if(replicas_, [&](const Replica& replica) {
      return replica.report && replica.report->boot_nonce == nonce &&
             replica.report->term == leader.report->term;
    });
    if (missing_count > 0 && follower != replicas_.end()) {
      follower->is_selected = true;
      --missing_count;
    }
  }
  return missing_count == 0;
}

}  // namespace caldera
