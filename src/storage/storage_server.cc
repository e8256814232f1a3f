#include "storage/storage_server.h"

#include <algorithm>

#include "base/counters.h"
#include "base/duration_histogram.h"
#include "protocol/history_methods.h"
#include "rpc/revocation_list.h"
#include "storage/history_witness.h"

namespace caldera::storage {
namespace {

const StageHistogram kPutStage("storage_put");
// Mostly fragments that a sweep found first, and therefore counted as orphans.
const Counter kRedundantDeletions("redundant_fragment_deletions");

constexpr size_t kListPageSize = 16384;

std::vector<FragmentLength> list_selected_fragments(const FragmentIndex& index,
                                                    std::vector<FragmentId> filter,
                                                    std::optional<FragmentId> start_after) {
  std::ranges::sort(filter);
  std::vector<FragmentLength> page;
  for (const FragmentId& id : filter) {
    if (const uint64_t length = index.get_length(id); length != 0 && id > start_after) {
      page.push_back({id, length});
    }
  }
  return page;
}

// Bounds how long a read and a log write that started together wait for each other.
constexpr Duration kMaxCoalescingDelay = 2ms;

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

}  // namespace

StorageServer::StorageServer(Runtime runtime, FragmentStore& store)
    : store_(store),
      incarnation_(1 + runtime.random.draw_below(UINT32_MAX)),
      appends_(store, incarnation_),
      reads_(store),
      server_(runtime) {
  server_.handle(methods::kAppend, std::bind_front(&StorageServer::handle_append, this));
  server_.handle(methods::kPut, std::bind_front(&StorageServer::handle_put, this));
  server_.handle(methods::kRead, std::bind_front(&ReadHandler::handle_request, &reads_));
  server_.handle(methods::kDelete, std::bind_front(&StorageServer::handle_delete, this));
  server_.handle(methods::kClaimHistory, std::bind_front(&StorageServer::handle_claim, this));
  server_.handle(methods::kVerify, std::bind_front(&StorageServer::handle_verify, this));
  server_.handle(methods::kListFragments, std::bind_front(&StorageServer::handle_list, this));
  server_.handle(methods::kGetDiskState, std::bind_front(&StorageServer::handle_get_state, this));
  server_.set_stored_revocations_getter(
      [this] { return rpc::encode_revocations(store_.get_revocations()); });
}

void StorageServer::handle_append(const rpc::IncomingMessage& request, rpc::Responder responder) {
  appends_.handle_request(request, std::move(responder));
  if (appends_.get_pending_count() == 1) {
    wakeup_coalescer_.schedule_last();
  }
}

// The reads that start with an append normally complete before its durable write. So the thread
// wakes once for all of them, and their replies share one send.
void StorageServer::coalesce_wakeups() const {
  const unsigned request_count = 1 + reads_.get_direct_read_count();
  Scheduler::get_current().coalesce_next_wakeup({request_count, kMaxCoalescingDelay});
}

Task<Result<rpc::Reply<proto::WriteResponse>>> StorageServer::handle_put(
    rpc::Received<proto::PutRequest> request) {
  CO_RETURN_IF_ERROR(store_.check_node(NodeId(request.body.node())));
  CO_ASSIGN_OR_RETURN(const FragmentId id, parse_fragment_id(request.body.fragment()));
  const Instant start_time = get_time();
  store_.record_cluster_free_space(1 - request.body.cluster_used_fraction());
  if (request.body.space_class() == proto::SPACE_CLASS_RECLAIM) {
    store_.get_pacer().record_cleaning_reserve(request.body.cleaning_reserve());
  }
  CO_RETURN_IF_ERROR(co_await store_.put_chunk(
      id, request.body.fragment_seed(), request.body.space_class(), std::move(request.payload)));
  kPutStage.add(get_time() - start_time);
  rpc::Reply<proto::WriteResponse> reply;
  *reply.body.mutable_space() = store_.get_space();
  reply.body.set_may_be_old_copy(may_be_old_copy_);
  reply.body.set_incarnation(incarnation_);
  co_return reply;
}

Task<Result<proto::ClaimResponse>> StorageServer::handle_delete(proto::DeleteRequest request) {
  CO_RETURN_IF_ERROR(store_.check_node(NodeId(request.node())));
  CO_ASSIGN_OR_RETURN(auto fragments, parse_request_records<FragmentId>(request.fragments()));
  if (std::ranges::any_of(fragments, [&](const FragmentId& id) {
        return id.shard.value != request.claim().group();
      })) {
    co_return make_error(ErrorCode::kInvalidArgument, "group {} may delete only its own fragments",
                         request.claim().group());
  }
  auto response = co_await evaluate_claim(store_, request.claim(), fragments);
  if (!response || !response->is_accepted()) {
    co_return response;
  }
  kRedundantDeletions.add(std::ranges::count_if(
      fragments, [&](const FragmentId& id) { return store_.get_index().get_length(id) == 0; }));
  CO_RETURN_IF_ERROR(co_await store_.delete_fragments(std::move(fragments)));
  co_return response;
}

Task<Result<rpc::Reply<proto::ClaimResponse>>> StorageServer::handle_claim(
    rpc::Received<proto::ClaimHistoryRequest> message) {
  const proto::ClaimHistoryRequest& request = message.body;
  CO_RETURN_IF_ERROR(store_.check_node(NodeId(request.node())));
  if (request.format_version() > store_.get_format_version() &&
      request.claim().cluster_uuid() == store_.get_identity().cluster_uuid) {
    CO_RETURN_IF_ERROR(check_format_supported(request.format_version(), "the metadata group"));
    const Semaphore::Permit lock = co_await format_lock_.acquire();
    CO_RETURN_IF_ERROR(co_await store_.raise_format_version(request.format_version()));
  }
  co_return co_await answer_claim(store_, request.claim(), std::move(message.payload));
}

Task<Result<proto::VerifyResponse>> StorageServer::handle_verify(proto::VerifyRequest request) {
  CO_RETURN_IF_ERROR(store_.check_node(NodeId(request.node())));
  CO_ASSIGN_OR_RETURN(const auto fragments, parse_request_records<FragmentId>(request.fragments()));
  proto::VerifyResponse response;
  for (const FragmentId& id : fragments) {
    if (store_.get_index().get_length(id) != 0 && co_await store_.check_for_damage(id)) {
      append_record(*response.mutable_corrupt_fragments(), id);
    }
  }
  *response.mutable_space() = store_.get_space();
  co_return response;
}

Task<Result<proto::ListFragmentsResponse>> StorageServer::handle_list(
    proto::ListFragmentsRequest request) {
  CO_RETURN_IF_ERROR(store_.check_node(NodeId(request.node())));
  std::optional<FragmentId> start_after;
  if (!request.start_after().empty()) {
    CO_ASSIGN_OR_RETURN(start_after, parse_fragment_id(request.start_after()));
  }
  proto::ListFragmentsResponse response;
  CO_ASSIGN_OR_RETURN(auto filter, parse_records<FragmentId>(request.filter()));
  const FragmentIndex& index = store_.get_index();
  const auto page = filter.empty() ? index.list_fragments(start_after, kListPageSize)
                                   : list_selected_fragments(index, std::move(filter), start_after);
  response.set_fragments(encode_records(page));
  for (const auto& [id, length] : page) {
    if (store_.is_damaged(id)) {
      append_record(*response.mutable_damaged_fragments(), id);
    }
  }
  *response.mutable_space() = store_.get_space();
  co_return response;
}

Task<Result<proto::DiskState>> StorageServer::handle_get_state(proto::GetDiskStateRequest request) {
  CO_RETURN_IF_ERROR(store_.check_node(NodeId(request.node())));
  proto::DiskState state;
  *state.mutable_space() = store_.get_space();
  co_return state;
}

}  // namespace caldera::storage
