#include "simulation/protocol_monitor.h"

#include <algorithm>
#include <set>

#include "protocol/shard_methods.h"
#include "protocol/sources.h"
#include "protocol/storage_methods.h"
#include "simulation/stripe_references.h"

namespace caldera::simulation {
namespace {

// A job verifies its fragments at most 2 s before it sends its edit.
constexpr Duration kMaxVerificationAge = 3s;

// Returns "" for a method that is not monitored.
std::string_view get_method_name(uint16_t id) {
  using namespace methods;
  static const std::map<uint16_t, std::string_view> kNames = {
      {kAppend.id, "append"},
      {kPut.id, "put"},
      {kRead.id, "read"},
      {kDelete.id, "delete"},
      {kOpenSession.id, "open_session"},
      {kOpenAttachment.id, "open_attachment"},
      {kCommit.id, "commit"},
      {kLoadRange.id, "load_range"},
      {kDestage.id, "destage"},
      {kCompact.id, "compact"},
      {kFlatten.id, "flatten"},
      {kRepair.id, "repair"},
      {kRetainSources.id, "retain_sources"},
      {kReportMissing.id, "report_missing"}};
  const auto name = kNames.find(id);
  return name == kNames.end() ? "" : name->second;
}

std::string_view format_result(const Result<std::string_view>& result) {
  static const std::map<ErrorCode, std::string_view> kNames = {
      {ErrorCode::kNotFound, "not_found"}, {ErrorCode::kConflict, "conflict"},
      {ErrorCode::kFenced, "fenced"},      {ErrorCode::kSessionClosed, "session_closed"},
      {ErrorCode::kNoSpace, "no_space"},   {ErrorCode::kCorrupt, "corrupt"},
      {ErrorCode::kBusy, "busy"},          {ErrorCode::kNotLeader, "not_leader"}};
  if (result) {
    return "ok";
  }
  const auto name = kNames.find(result.error().code);
  return name == kNames.end() ? "other_error" : name->second;
}

}  // namespace

ResponseObserver ProtocolMonitor::observe_request(const Request& request) {
  const std::string_view name = get_method_name(request.method_id);
  if (name.empty()) {
    return {};
  }
  return [this, name, ends = check_request(request), erased = find_erased_fragment(request),
          unverified = list_unverified_fragments(request),
          check_response = create_response_check(request)](const Result<std::string_view>& body) {
    report_.increment_counter(fmt::format("rpc.{}.{}", name, format_result(body)));
    if (!body) {
      return;
    }
    if (erased) {
      report_.record_violation("a {} edit references fragment {}, which was erased before", name,
                               *erased);
    }
    for (const FragmentId& id : unverified) {
      report_.record_violation(
          "a {} edit references the unverified fragment {} of a replaced incarnation", name, id);
    }
    for (const auto& [fragment, length] : ends) {
      uint64_t& durable_length = fragments_.at(fragment).durable_length;
      durable_length = std::max(durable_length, length);
    }
    if (check_response) {
      check_response(*body);
    }
  };
}

void ProtocolMonitor::record_erasure(std::string_view host) {
  for (Fragment& fragment : std::views::values(fragments_)) {
    if (fragment.host == host && fragment.durable_length != 0) {
      fragment.erasure_time = std::min(fragment.erasure_time, simulator_.get_time());
    }
  }
}

void ProtocolMonitor::record_old_image(std::string_view host, Instant image_time,
                                       bool is_substitute) {
  for (Fragment& fragment : std::views::values(fragments_)) {
    if (fragment.host == host && fragment.erasure_time != Instant::max() &&
        fragment.put_time <= image_time && image_time < fragment.erasure_time) {
      fragment.erasure_time = Instant::max();
      fragment.is_only_on_substitute = is_substitute;
    }
  }
}

void ProtocolMonitor::record_disk_return(std::string_view host) {
  for (Fragment& fragment : std::views::values(fragments_)) {
    if (fragment.host == host && std::exchange(fragment.is_only_on_substitute, false)) {
      fragment.erasure_time = simulator_.get_time();
    }
  }
}

std::optional<FragmentId> ProtocolMonitor::find_erased_fragment(const Request& request) {
  std::optional<FragmentId> erased;
  for (const StripeReference& reference : list_stripe_references(request)) {
    for (uint32_t index = 0; index < kFragmentCount; ++index) {
      const FragmentId id = reference.stripe.get_fragment_id(reference.shard, index);
      if (const auto position = fragments_.find(id); position != fragments_.end()) {
        Fragment& fragment = position->second;
        fragment.reference_time = std::min(fragment.reference_time, simulator_.get_time());
        if (fragment.erasure_time < fragment.reference_time - kMaxVerificationAge) {
          erased = id;
        }
      }
    }
  }
  // A successful response to a commit does not mean that the commit has applied.
  return request.method_id == methods::kCommit.id ? std::nullopt : erased;
}

std::function<void(std::string_view)> ProtocolMonitor::observe_announcement(
    const Request& request) {
  return [this, message = parse_message<proto::ReportMissingRequest>(request.body),
          send_time = simulator_.get_time()](std::string_view body) {
    const Incarnation incarnation = parse_message<proto::ReportMissingResponse>(body).incarnation();
    if (message.has_announcement() && incarnation == message.announcement().incarnation()) {
      announcements_[{ShardId(message.shard()), NodeId(message.announcement().node())}] = {
          incarnation, send_time};
    }
  };
}

std::vector<FragmentId> ProtocolMonitor::list_unverified_fragments(const Request& request) {
  std::vector<FragmentId> unverified;
  for (const StripeReference& reference : list_stripe_references(request)) {
    for (uint32_t index = 0; index < kFragmentCount; ++index) {
      const FragmentId id = reference.stripe.get_fragment_id(reference.shard, index);
      if (const auto position = fragments_.find(id); position != fragments_.end()) {
        Fragment& fragment = position->second;
        const auto announcement = announcements_.find({reference.shard, fragment.node});
        if (!std::exchange(fragment.is_referenced, true) && announcement != announcements_.end()) {
          const auto [incarnation, send_time] = announcement->second;
          fragment.needs_verification =
              fragment.put_time < send_time && fragment.incarnation != incarnation;
        }
        if (fragment.needs_verification) {
          unverified.push_back(id);
        }
      }
    }
  }
  // A successful response to a commit does not mean that the commit has applied.
  return request.method_id == methods::kCommit.id ? std::vector<FragmentId>() : unverified;
}

std::function<void(std::string_view)> ProtocolMonitor::create_response_check(
    const Request& request) {
  if (request.method_id == methods::kCommit.id) {
    const auto commit = parse_commit_request(request.body);
    return [this, commit, fenced_indexes = find_fenced_commits(commit),
            host = std::string(request.host)](std::string_view body) {
      last_commit_host_ = host;
      ++commit_response_count_;
      const proto::CommitResponse response = parse_commit_response(body);
      check_commit_response(response, fenced_indexes);
      for (int index = 0; index < response.outcomes_size(); ++index) {
        if (response.outcomes(index) == proto::CommitResponse::APPLIED) {
          last_written_map_ = {commit.shard(), commit.commits(index).map()};
        }
      }
    };
  }
  if (request.method_id == methods::kReportMissing.id) {
    return observe_announcement(request);
  }
  if (request.method_id == methods::kPut.id) {
    const auto put = parse_message<proto::PutRequest>(request.body);
    return [this, id = load_record<FragmentId>(to_bytes(put.fragment()))](std::string_view body) {
      fragments_.at(id).incarnation = parse_message<proto::WriteResponse>(body).incarnation();
      fragments_.at(id).put_time = simulator_.get_time();
    };
  }
  if (request.method_id == methods::kRead.id) {
    return [this, id = load_record<ReadHeader>(to_bytes(request.body)).fragment](std::string_view) {
      if (const auto entry = fragments_.find(id); entry != fragments_.end()) {
        entry->second.needs_verification = false;
      }
    };
  }
  const auto record_edit = [&](const auto& edit) {
    return [this, map = std::pair(edit.shard(), edit.map()),
            host = std::string(request.host)](std::string_view) {
      if (edit_observer_ && map == last_written_map_) {
        edit_observer_(host);
      }
    };
  };
  if (request.method_id == methods::kDestage.id) {
    return record_edit(parse_message<proto::DestageRequest>(request.body));
  }
  if (request.method_id == methods::kCompact.id) {
    return record_edit(parse_message<proto::CompactRequest>(request.body));
  }
  if (request.method_id == methods::kOpenAttachment.id) {
    const uint32_t shard = parse_message<proto::OpenAttachmentRequest>(request.body).shard();
    return [this, shard](std::string_view body) {
      record_epoch(shard, parse_message<proto::OpenAttachmentResponse>(body));
    };
  }
  return {};
}

void ProtocolMonitor::record_epoch(uint32_t shard, const proto::OpenAttachmentResponse& response) {
  if (!response.has_snapshot_version()) {
    uint64_t& epoch = opened_epochs_[{shard, response.map()}];
    epoch = std::max(epoch, response.epoch());
  }
}

std::vector<int> ProtocolMonitor::find_fenced_commits(const proto::CommitRequest& request) {
  std::vector<int> indexes;
  for (int index = 0; index < request.commits_size(); ++index) {
    const proto::MapCommit& commit = request.commits(index);
    if (commit.epoch() < opened_epochs_[{request.shard(), commit.map()}]) {
      indexes.push_back(index);
    }
  }
  return indexes;
}

void ProtocolMonitor::check_commit_response(const proto::CommitResponse& response,
                                            const std::vector<int>& fenced_indexes) {
  for (const int index : fenced_indexes) {
    if (response.outcomes(index) != proto::CommitResponse::FENCED) {
      report_.record_violation("I4: a commit of a replaced epoch has outcome {}, expected FENCED",
                               proto::CommitResponse::Outcome_Name(response.outcomes(index)));
    }
  }
  for (const int outcome : response.outcomes()) {
    report_.increment_counter("commit." + proto::CommitResponse::Outcome_Name(outcome));
  }
  if (std::ranges::count(response.outcomes(), proto::CommitResponse::APPLIED) > 0 &&
      std::ranges::count(response.outcomes(), proto::CommitResponse::OUT_OF_ORDER) > 0) {
    report_.increment_counter("commit.partly_out_of_order");
  }
}

std::vector<ProtocolMonitor::FragmentEnd> ProtocolMonitor::check_request(const Request& request) {
  std::vector<FragmentEnd> ends;
  if (request.method_id == methods::kAppend.id) {
    AppendMessage append;
    parse_append_message(to_bytes(request.body), append).value();
    for (const AppendExtent& extent : append.extents) {
      record_target(extent.fragment, append.node, request.host);
      ends.push_back({extent.fragment, extent.offset + extent.length});
    }
  } else if (request.method_id == methods::kPut.id) {
    const auto put = parse_message<proto::PutRequest>(request.body);
    ends.push_back({load_record<FragmentId>(to_bytes(put.fragment())), request.payload.size()});
    record_target(ends.back().fragment, NodeId(put.node()), request.host);
  } else if (request.method_id == methods::kCommit.id) {
    const auto batch = parse_commit_request(request.body);
    for (const proto::MapCommit& commit : batch.commits()) {
      if (count_segment_blocks(commit) != 0) {
        check_segment_retained(batch, commit);
      }
    }
  } else if (request.method_id == methods::kDestage.id) {
    const auto destage = parse_message<proto::DestageRequest>(request.body);
    uint64_t& version =
        destaged_versions_[{destage.shard(), destage.session(), destage.map(), destage.epoch()}];
    version = std::max(version, destage.last_version());
  }
  for (const StripeReference& reference : list_stripe_references(request)) {
    check_stripe(reference.shard, reference.stripe, reference.length);
  }
  return ends;
}

void ProtocolMonitor::record_target(const FragmentId& id, NodeId node, std::string_view host) {
  const Fragment& fragment =
      fragments_.try_emplace(id, Fragment{node, std::string(host)}).first->second;
  if (fragment.node != node) {
    report_.record_violation("I3: fragment {} was sent to nodes {} and {}", id, fragment.node,
                             node);
  }
}

// Clients cannot detect a violation: the shard rejects the commit, and the holder repeats its
// writes.
void ProtocolMonitor::check_segment_retained(const proto::CommitRequest& request,
                                             const proto::MapCommit& commit) {
  const uint64_t destaged_version =
      destaged_versions_[{request.shard(), request.session(), commit.map(), commit.epoch()}];
  uint64_t& last_version =
      segment_last_versions_[{request.shard(), request.session(), commit.segment_sequence()}];
  if (last_version != 0 && last_version <= destaged_version &&
      destaged_version <= commit.base_version()) {
    report_.record_violation(
        "map {} commits to segment {}.{}, which the destage of version {} releases", commit.map(),
        request.session(), commit.segment_sequence(), destaged_version);
  }
  last_version =
      std::max(last_version, commit.base_version() + commit.entries().size() / sizeof(CommitEntry));
}

void ProtocolMonitor::check_stripe(ShardId shard, const Chunk& stripe, uint64_t length) {
  std::set<std::string_view> hosts;
  for (uint32_t index = 0; index < kFragmentCount; ++index) {
    const auto position = fragments_.find(stripe.get_fragment_id(shard, index));
    if (position != fragments_.end() && position->second.node == stripe.placement[index] &&
        position->second.durable_length >= length) {
      hosts.insert(position->second.host);
    }
  }
  if (hosts.size() != kFragmentCount) {
    report_.record_violation("I1: a request references object {}.{}, which is durable on {} hosts",
                             shard, stripe.id, hosts.size());
  }
}

}  // namespace caldera::simulation
