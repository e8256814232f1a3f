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
using FragmentLengths = std::vector<FragmentLength>;  // Sorted by fragment.

constexpr int kNodeAttemptCount = 3;
constexpr Duration kNodeRetryDelay = 200ms;
constexpr Duration kListTimeout = 3s;
constexpr Duration kVerifyTimeout = 60s;
constexpr size_t kVerifyBatchSize = 64;
// Bounds the listings that wait in a shard, which answers one page at a time.
constexpr uint64_t kMaxConcurrentNodeCount = 128;

template <Record T>
Status append_records(std::vector<T>& records, std::string_view bytes) {
  ASSIGN_OR_RETURN(const std::vector<T> parsed, parse_records<T>(bytes));
  records.insert(records.end(), parsed.begin(), parsed.end());
  return {};
}

const FragmentLength* find_fragment(const FragmentLengths& list, const FragmentId& fragment) {
  const auto position = std::ranges::lower_bound(list, fragment, {}, &FragmentLength::fragment);
  return position != list.end() && position->fragment == fragment ? &*position : nullptr;
}

size_t count_listed(const Fragments& fragments, const FragmentLengths& list) {
  return std::ranges::count_if(fragments, [&](const FragmentId& fragment) {
    return find_fragment(list, fragment) != nullptr;
  });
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
      const FragmentLengths remaining = co_await list_inventory();
      report_.orphan_fragment_count += count_listed(garbage_, remaining);
    }
    co_return Status();
  }

 private:
  Task<Status> compare_inventory() {
    CO_ASSIGN_OR_RETURN(const FragmentLengths references,
                        co_await list_references(references_.shards));
    report_.referenced_fragment_count += references.size();
    const FragmentLengths inventory = co_await list_inventory();
    Fragments present;
    Fragments absent;
    for (const FragmentLength& reference : references) {
      const FragmentLength* const stored = find_fragment(inventory, reference.fragment);
      (stored != nullptr && stored->length >= reference.length ? present : absent)
          .push_back(reference.fragment);
    }
    Fragments damaged;
    if (options_.is_deep) {
      co_await verify_fragments(present, damaged, absent);
    } else {
      std::ranges::copy_if(present, std::back_inserter(damaged),
                           [&](const FragmentId& id) { return known_damage_.contains(id); });
    }
    std::vector<Task<Status>> tasks;
    tasks.push_back(report_confirmed_losses(absent, damaged));
    for (auto& [shard, fragments] : group_unreferenced_fragments(inventory, references)) {
      tasks.push_back(add_garbage(shard, std::move(fragments)));
    }
    co_return co_await run_all(std::move(tasks));
  }

  Task<Status> list_shard_references(ShardId shard, FragmentLengths& references) {
    RetryOptions options = context_.get_retry_options();
    options.attempt_timeout = methods::kListReferencesTimeout;
    proto::ListReferencesRequest request;
    request.set_node(node_.id());
    do {
      CO_ASSIGN_OR_RETURN(const auto page, co_await context_.cluster.call_shard(
                                               shard, methods::kListReferences, request, options));
      CO_RETURN_IF_ERROR(append_records(references, page.fragments()));
      request.set_cursor(page.next_cursor());
    } while (!request.cursor().empty());
    co_return Status();
  }

  Task<Result<FragmentLengths>> list_references(std::vector<ShardId> shards) {
    FragmentLengths references;
    std::vector<Task<Status>> listings;
    listings.reserve(shards.size());
    for (const ShardId shard : shards) {
      listings.push_back(list_shard_references(shard, references));
    }
    CO_RETURN_IF_ERROR(co_await run_all(std::move(listings)));
    // A chunk that moves from the tail to a range between two pages is listed twice.
    std::ranges::sort(references, {}, &FragmentLength::fragment);
    const auto duplicates = std::ranges::unique(references, {}, &FragmentLength::fragment);
    references.erase(duplicates.begin(), duplicates.end());
    co_return references;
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

  // Returns only what was listed before the node became unreachable.
  Task<FragmentLengths> list_inventory() {
    FragmentLengths inventory;
    proto::ListFragmentsRequest request;
    while (true) {
      const auto page = co_await call_node(methods::kListFragments, request, kListTimeout);
      if (!page || page->fragments().empty() || !append_records(inventory, page->fragments())) {
        co_return inventory;
      }
      if (const auto damaged = parse_records<FragmentId>(page->damaged_fragments())) {
        known_damage_.insert(damaged->begin(), damaged->end());
      }
      request.set_start_after(encode_records(std::span(&inventory.back().fragment, 1)));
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
    std::set<ShardId> shards;
    for (const FragmentId& fragment : absent) {
      shards.insert(fragment.shard);
    }
    CO_ASSIGN_OR_RETURN(const FragmentLengths references,
                        co_await list_references({shards.begin(), shards.end()}));
    const size_t missing_count = count_listed(absent, references);
    defects_.node_count += !node_error_ && missing_count + damaged.size() != 0 ? 1 : 0;
    if (missing_count != 0) {
      report_.missing_fragment_count += missing_count;
      report_.problems.push_back(
          fmt::format("Storage node '{}' {}: {} referenced fragments are missing.", node_.name(),
                      node_error_.value_or("has lost data"), missing_count));
    }
    co_return Status();
  }

  // Omits the fragments of removed shards.
  std::map<ShardId, Fragments> group_unreferenced_fragments(
      const FragmentLengths& inventory, const FragmentLengths& references) const {
    std::map<ShardId, Fragments> unreferenced;
    for (const FragmentLength& stored : inventory) {
      if (find_fragment(references, stored.fragment) == nullptr) {
        unreferenced[stored.fragment.shard].push_back(stored.fragment);
      }
    }
    const std::vector<ShardId> shards = context_.cluster.get_shards();
    std::erase_if(unreferenced,
                  [&](const auto& entry) { return std::ranges::count(shards, entry.first) == 0; });
    return unreferenced;
  }

  Task<Status> add_garbage(ShardId shard, Fragments fragments) {
    CO_ASSIGN_OR_RETURN(const Fragments garbage,
                        co_await find_garbage_fragments(context_, shard, fragments));
    garbage_.insert(garbage_.end(), garbage.begin(), garbage.end());
    co_return Status();
  }

  Context context_;
  proto::StorageNodeInfo node_;
  NodeReferences references_;
  CheckOptions options_;
  CheckReport& report_;
  InventoryDefects& defects_;
  Fragments garbage_;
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
