#include "storage/storage_server.h"

#include <algorithm>

#include "base/counters.h"
#include "base/duration_histogram.h"
#include "protocol/history_methods.h"
#include "storage/history_witness.h"

namespace caldera::storage {
namespace {

const StageHistogram kAppendStage("storage_append");
const StageHistogram kPutStage("storage_put");
const StageHistogram kReadStage("storage_read");
// Mostly fragments that a sweep found first, and therefore counted as orphans.
const Counter kRedundantDeletions("redundant_fragment_deletions");

constexpr size_t kListPageSize = 16384;

// Bounds the memory of the reads in progress, for each priority.
constexpr uint64_t kMaxReadBytesInFlight = 256 * kMiB;

Result<FragmentId> parse_fragment_id(std::string_view bytes) {
  if (bytes.size() != sizeof(FragmentId)) {
    return make_error(ErrorCode::kInvalidArgument, "fragment name has {} bytes, expected {}",
                      bytes.size(), sizeof(FragmentId));
  }
  return load_record<FragmentId>(to_bytes(bytes));
}

// A malformed request must not fail with kCorrupt, which tells the caller of damaged data.
template <Record T>
Result<std::vector<T>> parse_request_records(std::string_view bytes) {
  auto records = parse_records<T>(bytes);
  if (!records) {
    records.error().code = ErrorCode::kInvalidArgument;
  }
  return records;
}

IoPriority get_read_priority(const proto::ReadRequest& request) {
  if (request.is_repair()) {
    return IoPriority::kRepair;
  }
  return request.is_background() ? IoPriority::kBackground : IoPriority::kForeground;
}

Result<Semaphore::Permit> admit_read(Semaphore& read_bytes, std::span<const ByteRange> ranges) {
  uint64_t total_length = 0;
  for (const ByteRange& range : ranges) {
    total_length += range.length;
  }
  if (Semaphore::Permit permit = read_bytes.try_acquire(total_length)) {
    return permit;
  }
  return make_error(ErrorCode::kOverloaded,
                    "too many bytes are being read: total_length={} limit={}", total_length,
                    kMaxReadBytesInFlight);
}

}  // namespace

StorageServer::StorageServer(Runtime runtime, FragmentStore& store)
    : store_(store),
      foreground_read_bytes_(kMaxReadBytesInFlight),
      background_read_bytes_(kMaxReadBytesInFlight),
      server_(runtime) {
  server_.handle(methods::kAppend, std::bind_front(&StorageServer::handle_append, this));
  server_.handle(methods::kPut, std::bind_front(&StorageServer::handle_put, this));
  server_.handle(methods::kRead, std::bind_front(&StorageServer::handle_read, this));
  server_.handle(methods::kDelete, std::bind_front(&StorageServer::handle_delete, this));
  server_.handle(methods::kClaimHistory, std::bind_front(&StorageServer::handle_claim, this));
  server_.handle(methods::kVerify, std::bind_front(&StorageServer::handle_verify, this));
  server_.handle(methods::kListFragments, std::bind_front(&StorageServer::handle_list, this));
}

StorageServer::ReplyTask<proto::WriteResponse> StorageServer::handle_append(
    rpc::Received<proto::AppendRequest> request) {
  CO_RETURN_IF_ERROR(check_node(request.body.node()));
  CO_ASSIGN_OR_RETURN(const auto extents,
                      parse_request_records<AppendExtent>(request.body.extents()));
  const Instant start_time = get_time();
  CO_RETURN_IF_ERROR(co_await store_.append_extents(extents, std::move(request.payload)));
  kAppendStage.add(get_time() - start_time);
  co_return make_write_reply();
}

StorageServer::ReplyTask<proto::WriteResponse> StorageServer::handle_put(
    rpc::Received<proto::PutRequest> request) {
  CO_RETURN_IF_ERROR(check_node(request.body.node()));
  CO_ASSIGN_OR_RETURN(const FragmentId id, parse_fragment_id(request.body.fragment()));
  const Instant start_time = get_time();
  store_.record_cluster_free_space(1 - request.body.cluster_used_fraction());
  CO_RETURN_IF_ERROR(co_await store_.put_chunk(
      id, request.body.fragment_seed(), request.body.space_class(), std::move(request.payload)));
  kPutStage.add(get_time() - start_time);
  rpc::Reply<proto::WriteResponse> reply = make_write_reply();
  reply.body.set_may_be_old_copy(may_be_old_copy_);
  co_return reply;
}

StorageServer::ReplyTask<proto::Empty> StorageServer::handle_read(
    rpc::Received<proto::ReadRequest> request) {
  if (!is_for_former_identity(request.body)) {
    CO_RETURN_IF_ERROR(check_node(request.body.node()));
  }
  CO_ASSIGN_OR_RETURN(const FragmentId id, parse_fragment_id(request.body.fragment()));
  CO_ASSIGN_OR_RETURN(const auto ranges, parse_request_records<ByteRange>(request.body.ranges()));
  const IoPriority priority = get_read_priority(request.body);
  Semaphore& read_bytes =
      priority == IoPriority::kForeground ? foreground_read_bytes_ : background_read_bytes_;
  CO_ASSIGN_OR_RETURN(const Semaphore::Permit permit, admit_read(read_bytes, ranges));
  rpc::Reply<proto::Empty> reply;
  const Instant start_time = get_time();
  CO_ASSIGN_OR_RETURN(reply.payload, co_await (request.body.is_salvage()
                                                   ? store_.salvage_fragment(id, ranges, priority)
                                                   : store_.read_fragment(id, ranges, priority)));
  if (priority == IoPriority::kForeground) {
    kReadStage.add(get_time() - start_time);
  }
  co_return reply;
}

Task<Result<proto::ClaimResponse>> StorageServer::handle_delete(proto::DeleteRequest request) {
  CO_RETURN_IF_ERROR(check_node(request.node()));
  CO_ASSIGN_OR_RETURN(auto fragments, parse_request_records<FragmentId>(request.fragments()));
  if (std::ranges::any_of(fragments, [&](const FragmentId& id) {
        return id.shard.value != request.claim().group();
      })) {
    co_return make_error(ErrorCode::kInvalidArgument, "group {} may delete only its own fragments",
                         request.claim().group());
  }
  auto response = co_await evaluate_claim(store_, request.claim());
  if (!response || !response->is_accepted()) {
    co_return response;
  }
  kRedundantDeletions.add(std::ranges::count_if(
      fragments, [&](const FragmentId& id) { return store_.get_index().get_length(id) == 0; }));
  CO_RETURN_IF_ERROR(co_await store_.delete_fragments(std::move(fragments)));
  co_return response;
}

Task<Result<proto::ClaimResponse>> StorageServer::handle_claim(proto::ClaimHistoryRequest request) {
  CO_RETURN_IF_ERROR(check_node(request.node()));
  if (request.format_version() != 0 &&
      request.claim().cluster_uuid() == store_.get_identity().cluster_uuid) {
    CO_RETURN_IF_ERROR(check_format_supported(request.format_version(), "the metadata group"));
    const Semaphore::Permit lock = co_await format_lock_.acquire();
    CO_RETURN_IF_ERROR(co_await store_.raise_format_version(request.format_version()));
  }
  co_return co_await evaluate_claim(store_, request.claim());
}

Task<Result<proto::VerifyResponse>> StorageServer::handle_verify(proto::VerifyRequest request) {
  CO_RETURN_IF_ERROR(check_node(request.node()));
  CO_ASSIGN_OR_RETURN(const auto fragments, parse_request_records<FragmentId>(request.fragments()));
  proto::VerifyResponse response;
  for (const FragmentId& id : fragments) {
    if (store_.get_index().get_length(id) != 0 && co_await store_.check_for_damage(id)) {
      append_record(*response.mutable_corrupt_fragments(), id);
    }
  }
  co_return response;
}

Task<Result<proto::ListFragmentsResponse>> StorageServer::handle_list(
    proto::ListFragmentsRequest request) {
  CO_RETURN_IF_ERROR(check_node(request.node()));
  std::optional<FragmentId> start_after;
  if (!request.start_after().empty()) {
    CO_ASSIGN_OR_RETURN(start_after, parse_fragment_id(request.start_after()));
  }
  proto::ListFragmentsResponse response;
  const auto page = store_.get_index().list_fragments(start_after, kListPageSize);
  response.set_fragments(encode_records(page));
  for (const auto& [id, length] : page) {
    if (store_.is_damaged(id)) {
      append_record(*response.mutable_damaged_fragments(), id);
    }
  }
  *response.mutable_space() = store_.get_space();
  co_return response;
}

// A disk that returns after its retirement gets a higher identifier with the same HostId. A
// fragment is only ever sent to one node, so its presence shows that `node` was this disk.
bool StorageServer::is_for_former_identity(const proto::ReadRequest& request) const {
  const NodeId node(request.node());
  const NodeId own = store_.get_identity().node;
  if (node >= own || get_host_id(node) != get_host_id(own)) {
    return false;
  }
  const Result<FragmentId> id = parse_fragment_id(request.fragment());
  return id && store_.get_index().get_length(*id) != 0;
}

Status StorageServer::check_node(uint32_t requested_node) const {
  const NodeId node = store_.get_identity().node;
  if (node == NodeId() || node != NodeId(requested_node)) {
    return make_error(ErrorCode::kUnavailable, "request for node {} reached node {}",
                      requested_node, node);
  }
  return {};
}

rpc::Reply<proto::WriteResponse> StorageServer::make_write_reply() const {
  rpc::Reply<proto::WriteResponse> reply;
  *reply.body.mutable_space() = store_.get_space();
  return reply;
}

}  // namespace caldera::storage
