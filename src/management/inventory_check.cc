#include "management/inventory_check.h"

#include <algorithm>
#include <map>
#include <set>

#include "management/requests.h"
#include "protocol/shard_methods.h"
#include "protocol/storage_methods.h"

namespace caldera::management {
namespace {

using Fragments = std::vector<FragmentId>;
using FragmentLengths = HashMap<FragmentId, uint64_t>;

constexpr int kNodeAttemptCount = 3;
constexpr Duration kNodeRetryDelay = 200ms;
constexpr Duration kListTimeout = 3s;
constexpr Duration kVerifyTimeout = 60s;
constexpr size_t kVerifyBatchSize = 64;
constexpr size_t kMaxFilterSize = 16384;  // Fragments in a ListFragmentsRequest.
// Bounds the listings that wait in a shard, which answers one page at a time.
constexpr uint64_t kMaxConcurrentNodeCount = 128;

template <Record T>
Status append_records(std::vector<T>& records, std::string_view bytes) {
  ASSIGN_OR_RETURN(const std::vector<T> parsed, parse_records<T>(bytes));
  records.insert(records.end(), parsed.begin(), parsed.end());
  return {};
}

class InventoryCheck {
 public:
  InventoryCheck(Context context, const proto::StorageNodeInfo& node, NodeReferences references,
                 CheckOptions options, CheckReport& report, InventoryDefects& defects)
      : context_(context),
        node_(node),
        references_(std::move(references)),
        options_(options),
        report_(report),
        defects_(defects) {}

  Task<Status> run(Semaphore& memory_budget) {
    const uint64_t unit_count =
        std::max(references_.fragment_count, kMaxListedFragmentCount / kMaxConcurrentNodeCount);
    Semaphore::Permit permit = co_await memory_budget.acquire(unit_count);
    CO_RETURN_IF_ERROR(co_await compare_inventory());
    if (!garbage_.empty()) {
      permit.reset();
      co_await sleep_for(options_.orphan_delay);
      permit = co_await memory_budget.acquire(unit_count);
      co_await count_orphans();
    }
    co_return Status();
  }

 private:
  Task<Status> compare_inventory() {
    FragmentLengths unmatched(references_.fragment_count);
    CO_RETURN_IF_ERROR(co_await list_references(references_.shards, unmatched));
    report_.referenced_fragment_count += unmatched.size();
    Fragments unverified;
    Fragments damaged;
    Fragments unreferenced;
    co_await visit_inventory({}, [&](const FragmentLength& stored) {
      const auto reference = unmatched.find(stored.fragment);
      if (reference == unmatched.end()) {
        unreferenced.push_back(stored.fragment);
      } else if (stored.length >= reference->second) {
        unmatched.erase(reference);
        if (options_.is_deep || known_damage_.contains(stored.fragment)) {
          (options_.is_deep ? unverified : damaged).push_back(stored.fragment);
        }
      }
    });
    Fragments absent;
    for (const auto& [fragment, length] : unmatched) {
      absent.push_back(fragment);
    }
    co_await verify_fragments(unverified, damaged, absent);
    std::vector<Task<Status>> tasks;
    tasks.push_back(report_confirmed_losses(absent, damaged));
    tasks.push_back(find_garbage(unreferenced, garbage_));
    co_return co_await run_all(std::move(tasks));
  }

  Task<> count_orphans() {
    proto::ListFragmentsRequest request;
    if (garbage_.size() <= kMaxFilterSize) {
      for (const FragmentId& fragment : garbage_) {
        append_record(*request.mutable_filter(), fragment);
      }
    }
    co_await visit_inventory(std::move(request), [&](const FragmentLength& stored) {
      report_.orphan_fragment_count += garbage_.count(stored.fragment);
    });
  }

  Task<Status> list_shard_references(ShardId shard, FragmentLengths& references) {
    RetryOptions options = context_.get_retry_options();
    options.attempt_timeout = methods::kListReferencesTimeout;
    proto::ListReferencesRequest request;
    request.set_node(node_.id());
    do {
      CO_ASSIGN_OR_RETURN(const auto page, co_await context_.cluster.call_shard(
                                               shard, methods::kListReferences, request, options));
      CO_ASSIGN_OR_RETURN(const auto records, parse_records<FragmentLength>(page.fragments()));
      // A chunk that moves from the tail to a range between two pages is listed twice.
      for (const auto& [fragment, length] : records) {
        references.emplace(fragment, length);
      }
      request.set_cursor(page.next_cursor());
    } while (!request.cursor().empty());
    co_return Status();
  }

  Task<Status> list_references(std::vector<ShardId> shards, FragmentLengths& references) {
    std::vector<Task<Status>> listings;
    listings.reserve(shards.size());
    for (const ShardId shard : shards) {
      listings.push_back(list_shard_references(shard, references));
    }
    co_return co_await run_all(std::move(listings));
  }

  // Returns nullopt, now and later, once the node has proved unreachable.
  template <typename Request, typename Response>
  Task<std::optional<Response>> call_node(rpc::Method<Request, Response> method, Request request,
                                          Duration timeout) {
    for (int attempt = 1; !node_error_; ++attempt) {
      auto response = co_await context_.cluster.call_node(
          NodeId(node_.id()), method, request, {}, {.timeout = timeout, .lane = rpc::Lane::kBulk});
      if (response) {
        co_return std::move(response->body);
      }
      if (attempt == kNodeAttemptCount || !node_.is_up()) {
        node_error_ = fmt::format("is unreachable ({})", response.error());
      } else {
        co_await sleep_for(kNodeRetryDelay);
      }
    }
    co_return std::nullopt;
  }

  // Visits only what was listed before the node became unreachable.
  Task<> visit_inventory(proto::ListFragmentsRequest request, auto visit_fragment) {
    while (const auto page = co_await call_node(methods::kListFragments, request, kListTimeout)) {
      const auto records = parse_records<FragmentLength>(page->fragments());
      if (!records || records->empty()) {
        break;
      }
      if (const auto damaged = parse_records<FragmentId>(page->damaged_fragments())) {
        known_damage_.insert(damaged->begin(), damaged->end());
      }
      std::ranges::for_each(*records, visit_fragment);
      request.set_start_after(encode_records(std::span(&records->back().fragment, 1)));
    }
  }

  Task<> verify_fragments(const Fragments& fragments, Fragments& damaged, Fragments& unverified) {
    for (const auto batch : split_into_batches<FragmentId>(fragments, kVerifyBatchSize)) {
      proto::VerifyRequest request;
      request.set_fragments(encode_records(batch));
      const auto response = co_await call_node(methods::kVerify, request, kVerifyTimeout);
      if (!response || !append_records(damaged, response->corrupt_fragments())) {
        unverified.insert(unverified.end(), batch.begin(), batch.end());
      }
    }
  }

  // Damage needs no confirmation, and a repair may already have replaced the fragment.
  Task<Status> report_confirmed_losses(const Fragments& absent, const Fragments& damaged) {
    defects_.fragments.insert(damaged.begin(), damaged.end());
    if (node_error_) {
      defects_.unreachable_nodes.emplace(node_.id());
    } else {
      defects_.fragments.insert(absent.begin(), absent.end());
    }
    if (!damaged.empty()) {
      report_.corrupt_fragment_count += damaged.size();
      report_.problems.push_back(
          fmt::format("Storage node '{}' had {} corrupt fragments, such as {}.", node_.name(),
                      damaged.size(), damaged.front()));
    }
    CO_ASSIGN_OR_RETURN(const size_t missing_count, co_await count_referenced(absent));
    defects_.node_count += !node_error_ && missing_count + damaged.size() != 0 ? 1 : 0;
    if (missing_count != 0) {
      report_.missing_fragment_count += missing_count;
      report_.problems.push_back(
          fmt::format("Storage node '{}' {}: {} referenced fragments are missing.", node_.name(),
                      node_error_.value_or("has lost data"), missing_count));
    }
    co_return Status();
  }

  // Cleaning deletes fragments in every shard, so only a real loss may cost a second listing.
  Task<Result<size_t>> count_referenced(const Fragments& fragments) {
    HashSet<FragmentId> garbage;
    CO_RETURN_IF_ERROR(co_await find_garbage(fragments, garbage));
    std::set<ShardId> shards;
    for (const FragmentId& fragment : fragments) {
      if (!garbage.contains(fragment)) {
        shards.insert(fragment.shard);
      }
    }
    FragmentLengths references;
    CO_RETURN_IF_ERROR(co_await list_references({shards.begin(), shards.end()}, references));
    co_return std::ranges::count_if(fragments,
                                    [&](const FragmentId& id) { return references.contains(id); });
  }

  // Omits the fragments of removed shards.
  Task<Status> find_garbage(const Fragments& fragments, HashSet<FragmentId>& garbage) {
    std::map<ShardId, Fragments> fragments_by_shard;
    for (const FragmentId& fragment : fragments) {
      fragments_by_shard[fragment.shard].push_back(fragment);
    }
    std::vector<Task<Status>> queries;
    for (const ShardId shard : context_.cluster.get_shards()) {
      queries.push_back(find_shard_garbage(shard, fragments_by_shard[shard], garbage));
    }
    co_return co_await run_all(std::move(queries));
  }

  Task<Status> find_shard_garbage(ShardId shard, const Fragments& fragments,
                                  HashSet<FragmentId>& garbage) {
    CO_ASSIGN_OR_RETURN(const Fragments found,
                        co_await find_garbage_fragments(context_, shard, fragments));
    garbage.insert(found.begin(), found.end());
    co_return Status();
  }

  Context context_;
  proto::StorageNodeInfo node_;
  NodeReferences references_;
  CheckOptions options_;
  CheckReport& report_;
  InventoryDefects& defects_;
  HashSet<FragmentId> garbage_;
  HashSet<FragmentId> known_damage_;  // As listed by the node.
  // Why the node's fragments cannot be used.
  std::optional<std::string> node_error_ =
      node_.state() == proto::NODE_STATE_RETIRED ? std::optional("is retired") : std::nullopt;
};

}  // namespace

Task<Result<Fragments>> find_garbage_fragments(Context context, ShardId shard,
                                               std::span<const FragmentId> fragments) {
  Fragments garbage;
  for (const auto batch : split_into_batches(fragments)) {
    proto::FindGarbageRequest request;
    request.set_fragments(encode_records(batch));
    CO_ASSIGN_OR_RETURN(const auto response,
                        co_await call_shard(context, shard, methods::kFindGarbage, request));
    CO_RETURN_IF_ERROR(append_records(garbage, response.garbage_fragments()));
  }
  co_return garbage;
}

Task<Status> check_node_inventory(Context context, NodeId node, NodeReferences references,
                                  CheckOptions options, Semaphore& memory_budget,
                                  CheckReport& report, InventoryDefects& defects) {
  InventoryCheck check(context, context.cluster.find_storage_node(node)->info,
                       std::move(references), options, report, defects);
  co_return co_await check.run(memory_budget);
}

}  // namespace caldera::management
