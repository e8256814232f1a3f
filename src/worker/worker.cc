#include "worker/worker.h"

#include <algorithm>
#include <map>
#include <optional>
#include <set>
#include <utility>

#include "base/duration_histogram.h"
#include "base/log.h"
#include "base/scope_exit.h"
#include "blockmap/destage.h"
#include "blockmap/map_measurement.h"
#include "chunk/chunk_repair.h"
#include "chunk/fragment_mask.h"
#include "chunk/fragment_verification.h"
#include "chunk/storage_link_monitor.h"
#include "protocol/reachability_methods.h"
#include "protocol/shard_methods.h"
#include "protocol/usage_methods.h"
#include "runtime/semaphore.h"
#include "worker/compaction.h"
#include "worker/flatten.h"
#include "worker/job_poller.h"

namespace caldera {
namespace {

const Counter kRepairedBytes("repaired_bytes");
const StageHistogram kCompactionStage("compaction");
const StageHistogram kDestageStage("destage");
const StageHistogram kRepairStage("repair");
const StageHistogram kFlattenStage("flatten");
const StageHistogram kMeasureStage("measure");

const StageHistogram& get_stage(const proto::Job& job) {
  if (job.has_measure()) {
    return kMeasureStage;
  }
  if (job.has_flatten()) {
    return kFlattenStage;
  }
  return job.has_repair() ? kRepairStage : (job.has_destage() ? kDestageStage : kCompactionStage);
}

// A slot has this many units, and holds about 3 chunks in memory.
constexpr uint32_t kUnitsPerSlot = 8;
constexpr uint64_t kBlocksPerUnit = 3 * kMaxChunkBlockCount / kUnitsPerSlot;
constexpr uint64_t kEntriesPerBlock = kBlockSize / sizeof(MapEntry);

// A small compaction mostly waits for round trips, so it takes only the units for its memory.
uint32_t count_slot_units(const proto::Job& job) {
  const proto::CompactionJob& compaction = job.compaction();
  if (compaction.entry_count() == 0) {
    return kUnitsPerSlot;
  }
  const uint64_t block_count =
      compaction.relocation().max_block_count() + compaction.entry_count() / kEntriesPerBlock;
  return std::min<uint64_t>(block_count / kBlocksPerUnit + 1, kUnitsPerSlot);
}

// So does the repair of a small chunk.
constexpr uint32_t kUnitsPerRepairSlot = 4;
constexpr uint32_t kBlocksPerRepairUnit = kMiB / kBlockSize;

uint32_t count_repair_units(const proto::RepairJob& job) {
  return std::min(job.chunk().block_count() / kBlocksPerRepairUnit + 1, kUnitsPerRepairSlot);
}

class Worker final : public JobExecutor {
 public:
  Worker(Runtime runtime, WorkerOptions options)
      : options_(std::move(options)),
        cluster_(runtime,
                 {.metadata_addresses = options_.metadata_addresses, .tracks_copysets = true}) {}

  Task<> run() {
    tasks_.spawn(send_heartbeats());
    if (options_.backup) {
      tasks_.spawn(run_backup_jobs(io_, *options_.backup));
    }
    for (std::set<ShardId> shards;;) {
      for (const ShardId shard : cluster_.get_shards()) {
        if (shards.insert(shard).second) {
          tasks_.spawn(serve_shard(shard));
        }
      }
      co_await sleep_for(options_.heartbeat_interval);
    }
  }

  bool accepts_map_job() const override {
    return map_unit_count_ < options_.max_job_count * kUnitsPerSlot;
  }
  bool accepts_repair() const override {
    return repair_unit_count_ < options_.max_repair_count * kUnitsPerRepairSlot;
  }
  WaitQueue& get_events() override { return events_; }

  Task<Status> execute_job(Session& session, const proto::Job& job) override {
    // A flattening also depends on the shards of its ancestors, so flattenings leave half of the
    // slots to the jobs that writes wait for.
    Semaphore::Permit flatten_slot;
    if (job.has_flatten()) {
      flatten_slot = co_await flatten_slots_.acquire();
      // Otherwise each queued flattening would time out in turn, while the others stay claimed.
      CO_RETURN_IF_ERROR(check_storage_links());
    }
    // Several shards may answer polls for the same free slot, so a job may still have to wait.
    const uint32_t unit_count =
        job.has_repair() ? count_repair_units(job.repair()) : count_slot_units(job);
    uint32_t& total_count = job.has_repair() ? repair_unit_count_ : map_unit_count_;
    total_count += unit_count;
    const ScopeExit decrement([&] { total_count -= unit_count; });
    const auto slot =
        co_await (job.has_repair() ? repair_units_ : map_job_units_).acquire(unit_count);
    const Instant start_time = get_time();
    const Status status = co_await run_job(session, job);
    get_stage(job).add(get_time() - start_time);
    co_return status;
  }

 private:
  Task<Status> run_job(Session& session, const proto::Job& job) {
    switch (job.kind_case()) {
      case proto::Job::kCompaction:
        co_return co_await run_compaction_job(io_, session, job.compaction(), options_.compaction);
      case proto::Job::kDestage:
        co_return co_await destage_detached_map(io_, session, MapId(job.destage().map()));
      case proto::Job::kFlatten:
        co_return co_await flatten_map(session, job.flatten());
      case proto::Job::kMeasure:
        co_return co_await record_usage(session.get_shard(), job.measure());
      case proto::Job::kRepair:
        co_return co_await repair_chunk(session, job.repair());
      case proto::Job::KIND_NOT_SET:
        break;
    }
    co_return make_error(ErrorCode::kUnsupported, "job {} has an unknown kind", job.id());
  }

  // Fails if cut links leave this worker too few storage nodes to read any stripe.
  Status check_storage_links() const {
    const std::vector<NodeId> report = links_.value().list_unreachable_nodes();
    const std::set<NodeId> unreachable_nodes(
        report.begin(), std::ranges::find(report, NodeId(kCompleteLinkReportMarker)));
    const auto reachable_count =
        std::ranges::count_if(cluster_.get_storage_nodes(), [&](const auto& entry) {
          return entry.second.info.is_up() && !unreachable_nodes.contains(entry.first);
        });
    if (!unreachable_nodes.empty() && std::cmp_less(reachable_count, kDataFragmentCount)) {
      return make_error(ErrorCode::kUnavailable,
                        "this worker reaches {} storage nodes, and a read needs {}",
                        reachable_count, kDataFragmentCount);
    }
    return {};
  }

  Task<Status> flatten_map(Session& session, const proto::FlattenJob& job) {
    constexpr size_t kMaxRecordCount = 65536;  // No job erases the record of a deleted map.
    const std::pair key(session.get_shard(), MapId(job.map()));
    BlockInterval blocks{};
    if (const auto record = unreadable_blocks_.extract(key)) {
      blocks = record.mapped();
    }
    const Status status = co_await run_flatten_job(io_, session, job, options_.compaction, blocks);
    if (!status && !blocks.empty()) {
      if (unreadable_blocks_.size() >= kMaxRecordCount) {
        unreadable_blocks_.clear();
      }
      unreadable_blocks_[key] = blocks;
    }
    co_return status;
  }

  Task<Status> record_usage(ShardId shard, const proto::MeasureJob& job) {
    CO_ASSIGN_OR_RETURN(auto request, co_await measure_map(io_, shard, job));
    CO_RETURN_IF_ERROR(
        co_await cluster_.call_shard(shard, methods::kRecordUsage, std::move(request)));
    co_return Status();
  }

  Task<> send_heartbeats() {
    proto::ServiceHeartbeatRequest request;
    request.set_role(proto::ServiceHeartbeatRequest::ROLE_WORKER);
    request.set_name(options_.name);
    request.set_rpc_address(options_.rpc_address);
    const StorageLinkMonitor& links = links_.emplace(cluster_, io_.nodes.get_failure_detector());
    co_await cluster_.send_service_heartbeats(std::move(request), options_.heartbeat_interval,
                                              [&links] { return links.list_unreachable_nodes(); });
  }

  Task<> serve_shard(ShardId shard) {
    while (true) {
      const auto session = co_await Session::open(cluster_, shard, options_.name);
      if (!session) {
        log_warning("session not opened", {{"shard", shard}, {"error", session.error()}});
        co_await sleep_for(options_.heartbeat_interval);
        continue;
      }
      co_await JobPoller(**session, *this).run();
      log_warning("session closed, jobs cancelled",
                  {{"shard", shard}, {"session", (*session)->get_id()}});
      events_.notify_all();
    }
  }

  Task<Status> repair_chunk(Session& session, const proto::RepairJob& job) {
    CO_ASSIGN_OR_RETURN(Chunk chunk, from_proto(job.chunk()));
    if (job.fragments() == 0 || job.fragments() > kAllFragmentsMask) {
      co_return make_error(ErrorCode::kInvalidArgument, "invalid fragments={:#x} for chunk {}",
                           job.fragments(), chunk.id);
    }
    const uint64_t fragment_size = uint64_t{get_row_count(chunk.block_count)} * kRowSize;
    if (job.adds_source()) {
      co_await sleep_until(reserve_repair_time(fragment_size * count_fragments(job.fragments())));
      co_return co_await add_source_fragments(io_, session, std::move(chunk), job.fragments());
    }
    // A move is optional, and must not hold a repair's slot until a put times out.
    if (job.destination() != 0 && !io_.nodes.accepts_writes(NodeId(job.destination()))) {
      co_return make_error(ErrorCode::kConflict,
                           "destination={} of the move of chunk {} no longer accepts writes",
                           job.destination(), chunk.id);
    }
    const RepairPlan plan = plan_repair(
        io_.nodes, chunk.placement,
        {static_cast<FragmentMask>(job.fragments()), NodeId(job.destination())}, job.space_class());
    co_await sleep_until(reserve_repair_time(fragment_size * count_fragments(plan.targets)));
    const Instant start_time = get_time();
    CO_ASSIGN_OR_RETURN(const RebuiltChunk repaired,
                        co_await rebuild_fragments(io_, session, std::move(chunk), plan.targets,
                                                   job.space_class(), plan.destination));
    // A chunk that was deleted during the job also looks lost. The shard then answers kConflict.
    if (repaired.rebuilt_fragments != 0 ||
        (repaired.chunk.has_lost_rows && !job.chunk().has_lost_rows() &&
         cluster_.get_format_version() >= kFormatVersion2)) {
      proto::RepairRequest request;
      request.set_map(job.map());
      *request.mutable_expected() = job.chunk();
      *request.mutable_repaired() = to_proto(repaired.chunk);
      CO_RETURN_IF_ERROR(co_await publish_verified_edit(io_, session, methods::kRepair,
                                                        std::move(request), start_time));
    }
    kRepairedBytes.add(fragment_size * count_fragments(repaired.rebuilt_fragments));
    // Such a chunk needs another repair, and another worker may reach a node that is up.
    for (const uint32_t index : list_fragments(repaired.rebuilt_fragments)) {
      const StorageNode* const node = cluster_.find_storage_node(repaired.chunk.placement[index]);
      if (node != nullptr && !node->info.is_up()) {
        co_return make_error(ErrorCode::kUnavailable,
                             "fragment {} of chunk {} was stored on node {}, which is down", index,
                             repaired.chunk.id, node->info.id());
      }
    }
    co_return repaired.status;
  }

  // Returns when a repair that writes `byte_count` bytes may start.
  Instant reserve_repair_time(uint64_t byte_count) {
    const Instant start_time = std::max(next_repair_time_, get_time());
    next_repair_time_ = start_time + Duration(1s) * byte_count / options_.repair_bytes_per_second;
    return start_time;
  }

  WorkerOptions options_;
  ClusterClient cluster_;
  ObjectIo io_{cluster_};
  std::optional<StorageLinkMonitor> links_;  // Starts with the heartbeats, before any job.
  Semaphore map_job_units_{uint64_t{options_.max_job_count} * kUnitsPerSlot};
  Semaphore flatten_slots_{divide_round_up(options_.max_job_count, 2U)};
  Semaphore repair_units_{uint64_t{options_.max_repair_count} * kUnitsPerRepairSlot};
  uint32_t map_unit_count_ = 0;  // Of the jobs that run, or wait for a slot.
  uint32_t repair_unit_count_ = 0;
  Instant next_repair_time_ = Instant::min();
  std::map<std::pair<ShardId, MapId>, BlockInterval> unreadable_blocks_;  // Of failed flattenings.
  WaitQueue events_;
  TaskScope tasks_;
};

Status validate_options(const WorkerOptions& options) {
  if (options.name.empty() || options.metadata_addresses.empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "a worker needs a name and a metadata address: name='{}', {} addresses",
                      options.name, options.metadata_addresses.size());
  }
  if (options.max_job_count == 0 || options.max_repair_count == 0 ||
      options.repair_bytes_per_second == 0) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "max_job_count={}, max_repair_count={} and repair_bytes_per_second={} must be positive",
        options.max_job_count, options.max_repair_count, options.repair_bytes_per_second);
  }
  const auto [smallest, largest] =
      std::minmax(options.compaction.output_chunk_block_count, options.compaction.pages_per_chunk);
  if (smallest == 0 || largest > kMaxChunkBlockCount) {
    return make_error(ErrorCode::kInvalidArgument,
                      "output_chunk_block_count={} and pages_per_chunk={} must be in [1, {}]",
                      options.compaction.output_chunk_block_count,
                      options.compaction.pages_per_chunk, kMaxChunkBlockCount);
  }
  return {};
}

}  // namespace

Task<Status> run_worker(Runtime runtime, WorkerOptions options) {
  CO_RETURN_IF_ERROR(validate_options(options));
  co_await Worker(runtime, std::move(options)).run();
  co_return Status();
}

}  // namespace caldera
