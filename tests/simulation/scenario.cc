#include "simulation/scenario.h"

#include "simulation/random_choice.h"

namespace caldera::simulation {
namespace {

void draw_topology(SeededRandom& random, ClusterConfiguration& cluster) {
  cluster.storage_node_count = draw_one_of(random, {11, 12, 12, 13, 14, 14, 16});
  cluster.rack_count = draw_one_of<uint32_t>(random, {1, 4, 5, cluster.storage_node_count});
  cluster.metadata_node_count = draw_one_of(random, {3, 3, 3, 5, 5, 7});
  cluster.spare_metadata_node_count = draw_one_of(random, {0, 1, 3});
  cluster.gateway_count = draw_between(random, 2, 3);
  cluster.worker_count = draw_between(random, 1, 2);
  cluster.disk.size = draw_one_of(random, {4, 16, 256}) * kMiB;
  cluster.disk.sector_size = draw_one_of(random, {512, 4096});
  cluster.disk.max_latency = draw_one_of<Duration>(random, {100us, 500us, 5ms});
}

void draw_storage_options(SeededRandom& random, StorageOptions& options) {
  options.store.max_log_backlog_bytes = draw_one_of(random, {16 * kKiB, 64 * kMiB, 64 * kMiB});
  options.store.max_transfer_size = draw_one_of(random, {4, 16, 512}) * kKiB;
  options.store.checkpoint_part_size = draw_one_of(random, {4, 256}) * kKiB;
  options.sweep.new_fragment_delay = draw_one_of<Duration>(random, {10ms, 1s, 5s});
  options.sweep.pass_interval = draw_one_of<Duration>(random, {1s, 5s});
  options.sweep.page_size = draw_one_of(random, {8, 4096});
  options.reconcile.second_pass_delay = draw_one_of<Duration>(random, {2s, 30s});
  options.scrub.pass_interval = draw_one_of<Duration>(random, {3s, 10s});
  options.scrub.bytes_per_second = 64 * kMiB;
}

void draw_metadata_options(SeededRandom& random, MetadataOptions& options) {
  options.initial_shard_count = draw_one_of(random, {1, 1, 2, 3});
  options.cluster.max_shard_imbalance = draw_one_of(random, {1, 256});
  options.cluster.leader_return_delay = draw_one_of<Duration>(random, {1s, 30s});

  raft::ReplicaOptions& replica = options.raft.replica;
  replica.heartbeat_interval = 200ms;
  replica.lazy_replication_interval = draw_one_of<Duration>(random, {0ms, 20ms, 20ms});
  replica.max_append_bytes = draw_one_of(random, {1, 512}) * kKiB;
  replica.max_retained_bytes = draw_one_of(random, {2 * kKiB, 32 * kMiB});
  replica.vacancy_timeout = draw_one_of(random, {2, 20}) * 1s;
  options.raft.store.checkpoint_interval_bytes = draw_one_of(random, {32, 256, 4096}) * kKiB;
  options.raft.store.log_zone_size = draw_one_of(random, {64, 256}) * kKiB;
  options.raft.store.disk_growth_reserve = kMiB;

  ShardOptions& shard = options.shard;
  shard.max_range_block_count =
      draw_one_of<uint64_t>(random, {16, 100, shard.max_range_block_count});
  if (shard.max_range_block_count > 100) {
    shard.min_range_block_count = 4;  // Volumes then narrow their ranges under load.
  }
  shard.lease_duration = draw_one_of<Duration>(random, {1500ms, 3s});
  shard.session_timeout = draw_one_of<Duration>(random, {3s, 3s, 10s});
  shard.node_down_delay = draw_one_of<Duration>(random, {500ms, 5s});
  shard.tail_entry_budget = draw_one_of(random, {50, 4'000'000});
  shard.page_size = draw_one_of(random, {16, 8192});
  shard.max_pending_deletion_count = draw_one_of(random, {20, 2'000'000});

  JobOptions& jobs = options.jobs;
  jobs.max_examined_chunk_count = draw_one_of(random, {40, 50'000});
  jobs.max_run_count = draw_one_of(random, {2, 8});
  jobs.idle_delay = draw_one_of<Duration>(random, {50ms, 5s});
  jobs.max_relocated_block_count = draw_one_of(random, {16, 65'536});
  jobs.small_chunk_block_count = draw_one_of(random, {4, 128});
  jobs.max_range_chunk_count = draw_one_of<size_t>(random, {8, jobs.max_range_chunk_count});
  jobs.large_chunk_block_count = 2 * jobs.small_chunk_block_count;
  jobs.destage_delay = draw_one_of<Duration>(random, {10ms, 2s});
  jobs.repair_delay = draw_one_of<Duration>(random, {500ms, 30s});
}

void draw_gateway_options(SeededRandom& random, GatewayOptions& options) {
  options.write_buffer_size = draw_one_of(random, {16, 64, 1024}) * kBlockSize;
  options.read_cache_size = draw_one_of(random, {0, 16, 1024}) * kBlockSize;
  options.map_cache_size = draw_one_of(random, {kKiB, kMiB});
  options.direct_write_block_count = draw_one_of(random, {4, 12, 64});
  options.no_space_timeout = 2s;
  options.idle_volume_timeout = draw_one_of<Duration>(random, {200ms, 30s});
  options.journal.max_batch_block_count = draw_one_of(random, {2, 1024});
  options.journal.max_segment_block_count = draw_one_of(random, {4, 32, 1024});
  options.journal.max_batches_in_flight = draw_between(random, 1, 3);
  options.journal.min_hedge_delay = draw_one_of<Duration>(random, {500us, 15ms});
  options.destage.max_block_count = draw_one_of(random, {8, 64, 4096});
  options.destage.max_tail_entry_count = draw_one_of(random, {32, 256, 128 * 1024});
  options.destage.max_entry_age = draw_one_of<Duration>(random, {1s, 10min});
  options.destage.idle_delay = draw_one_of<Duration>(random, {200ms, 5s});
  options.destage.idle_block_count = draw_one_of(random, {8, 256});
}

void draw_worker_options(SeededRandom& random, WorkerOptions& options) {
  options.max_job_count = draw_one_of(random, {2, 8});
  options.compaction.output_chunk_block_count = draw_one_of(random, {8, 64, 2048});
  options.compaction.pages_per_chunk = draw_one_of(random, {1, 16});
  options.compaction.flatten_step_chunk_count = options.compaction.pages_per_chunk;
  options.compaction.window_entry_count = draw_one_of(random, {4, 2048});
  options.compaction.max_cached_entry_count = draw_one_of(random, {8, 1 << 19});
}

WorkloadOptions draw_workload_options(SeededRandom& random) {
  return {.initial_volume_count = draw_one_of<uint32_t>(random, {1, 2, 3}),
          .max_volume_count = draw_one_of<uint32_t>(random, {3, 5}),
          .volume_block_count = draw_one_of<uint32_t>(random, {8, 48, 160}),
          .hot_block_count = draw_one_of<uint32_t>(random, {1, 4, 8}),
          .max_request_block_count = draw_one_of<uint32_t>(random, {4, 16, 80}),
          .queue_depth = draw_one_of<uint32_t>(random, {2, 4, 8}),
          .read_probability = draw_one_of(random, {0.2, 0.5}),
          .discard_probability = draw_one_of(random, {0.0, 0.1, 0.3}),
          .unaligned_probability = draw_one_of(random, {0.0, 0.2, 0.6}),
          .max_burst_interval = draw_one_of<Duration>(random, {1s, 2s}),
          .max_connection_lifetime = draw_one_of<Duration>(random, {2s, 20s}),
          .max_operation_interval = draw_one_of<Duration>(random, {500ms, 2s, 10s}),
          .fills_cluster = random.draw_bool(0.05),
          .drains_node = random.draw_bool(0.15)};
}

FaultOptions draw_fault_options(SeededRandom& random) {
  FaultOptions options{.max_interval = draw_one_of<Duration>(random, {500ms, 2s, 5s}),
                       .max_duration = draw_one_of<Duration>(random, {2s, 6s, 15s})};
  const double probability = draw_one_of(random, {0.1, 0.25, 0.5, 1.0});
  for (const std::string_view name : FaultInjector::list_fault_names()) {
    if (random.draw_bool(probability)) {
      options.weights[name] = draw_between(random, 1, 4);
    }
  }
  options.limit = random.draw_bool(0.4)    ? FaultLimit::kFaultModel
                  : random.draw_bool(0.75) ? FaultLimit::kThreeCellsPerRow
                                           : FaultLimit::kNone;
  return options;
}

FaultOptions draw_disaster_options(SeededRandom& random) {
  FaultOptions options{.max_interval = draw_one_of<Duration>(random, {1s, 4s}),
                       .limit = FaultLimit::kThreeCellsPerRow,
                       .permits_metadata_disasters = true};
  for (const std::string_view name :
       {"temporary_blank_metadata_disks", "temporary_old_metadata_disks",
        "temporary_old_metadata_majority", "empty_metadata_disks_in_vacancy"}) {
    options.weights[name] = draw_one_of(random, {0, 2, 4});
  }
  for (const std::string_view name :
       {"temporary_blank_disks", "temporary_old_disks", "empty_disk", "old_disk", "bit_rot",
        "partition", "pause", "crash", "metadata_power_loss", "metadata_move"}) {
    options.weights[name] = draw_one_of(random, {0, 0, 1});
  }
  return options;
}

void draw_uneven_layout(SeededRandom& random, ClusterConfiguration& cluster) {
  for (int count = draw_one_of(random, {0, 0, 1, 4}); count > 0; --count) {
    cluster.storage_disk_sizes[random.draw_below(cluster.storage_node_count)] =
        4 * cluster.disk.size;
  }
  for (int count = draw_one_of(random, {0, 0, 1, 3}); count > 0; --count) {
    cluster.storage_rack_indexes[random.draw_below(cluster.storage_node_count)] = 0;
  }
}

}  // namespace

Scenario draw_scenario(uint64_t seed) {
  SeededRandom random(~seed);
  Scenario scenario;
  scenario.simulator.max_clock_drift = draw_one_of(random, {0.0, 0.04});
  scenario.simulator.network.max_latency = draw_one_of<Duration>(random, {50us, 200us, 3ms});
  scenario.simulator.network.window_size = draw_one_of(random, {16, 256}) * kKiB;
  draw_topology(random, scenario.cluster);
  draw_storage_options(random, scenario.cluster.storage);
  draw_metadata_options(random, scenario.cluster.metadata);
  draw_gateway_options(random, scenario.cluster.gateway);
  draw_worker_options(random, scenario.cluster.worker);
  scenario.workload = draw_workload_options(random);
  scenario.faults = draw_fault_options(random);
  scenario.round_count = draw_one_of(random, {1, 1, 1, 2});
  scenario.round_duration = random.draw_duration(6s, 20s) / scenario.round_count;
  scenario.workload.has_disk_pair = random.draw_bool(0.2);
  if (random.draw_bool(0.3)) {
    scenario.cluster.gateway.group = {"group", fmt::format("{}:10809", Cluster::kClientHost)};
  }
  if (scenario.workload.drains_node) {
    // A drain may wait until substitute disks are confirmed. These periods outlast the faults.
    scenario.cluster.metadata.cluster.provisional_period = 20s;
    scenario.cluster.metadata.cluster.unconfirmed_period = 40s;
  }
  if (scenario.workload.fills_cluster) {
    scenario.cluster.disk.size = 2 * kMiB;
  }
  scenario.workload.may_run_out_of_space = scenario.cluster.disk.size <= 4 * kMiB;
  if (scenario.workload.may_run_out_of_space) {
    // Progress requires that the live data fits. Each range of each map takes at least two chunks,
    // whose padding makes a range of 4 blocks occupy 11 times its size.
    uint64_t& min_block_count = scenario.cluster.metadata.shard.min_range_block_count;
    min_block_count =
        std::max<uint64_t>(min_block_count, scenario.workload.volume_block_count / 10);
  }
  scenario.cluster.gateway_threads = {draw_one_of<size_t>(random, {1, 1, 2, 3}),
                                      draw_one_of<Duration>(random, {50us, 1ms, 20ms})};
  scenario.cluster.records_cells = true;
  scenario.cluster.storage.accepts_data_loss = random.draw_bool(0.5);
  draw_uneven_layout(random, scenario.cluster);
  scenario.audits_status_under_faults = random.draw_bool(0.4);
  if (random.draw_bool(0.2)) {
    scenario.cluster.metadata.cluster.initial_format_version =
        draw_one_of(random, {kFormatVersion1, kFormatVersion2, kFormatVersion3, kFormatVersion4});
    scenario.faults.weights["finalize_upgrade"] = draw_one_of(random, {0, 2, 8});
  }
  if (random.draw_bool(0.25)) {
    scenario.disaster_faults = draw_disaster_options(random);
  }
  scenario.checks_progress =
      random.draw_bool(0.4) && !scenario.disaster_faults && !scenario.workload.may_run_out_of_space;
  if (scenario.checks_progress) {
    // With a shorter delay, a node in a restart loop takes a shard back before each restart, and no
    // leader lasts for the fixed period that precedes the reassignment of a flattening.
    scenario.cluster.metadata.cluster.leader_return_delay = ClusterOptions().leader_return_delay;
  }
  if (random.draw_bool(0.25)) {
    scenario.cluster.metadata.shard.lease_duration = ShardOptions().lease_duration;
  }
  scenario.workload.has_guests = random.draw_bool(0.5);
  scenario.workload.moves_volumes =
      scenario.cluster.metadata.initial_shard_count > 1 && random.draw_bool(0.5);
  return scenario;
}

std::string format_scenario(const Scenario& scenario) {
  const ClusterConfiguration& cluster = scenario.cluster;
  return fmt::format(
      "storage_nodes={} racks={} metadata_nodes={} shards={} disk_size_mib={} range_blocks={} "
      "volume_blocks={} fills_cluster={} drains_node={} rounds={} gateway_threads={} "
      "format_version={} moves_volumes={} fault_limit={} faults={}",
      cluster.storage_node_count, cluster.rack_count, cluster.metadata_node_count,
      cluster.metadata.initial_shard_count, cluster.disk.size / kMiB,
      cluster.metadata.shard.max_range_block_count, scenario.workload.volume_block_count,
      scenario.workload.fills_cluster, scenario.workload.drains_node, scenario.round_count,
      cluster.gateway_threads.count, cluster.metadata.cluster.initial_format_version,
      scenario.workload.moves_volumes, std::to_underlying(scenario.faults.limit),
      fmt::join(std::views::keys(scenario.faults.weights), ","));
}

}  // namespace caldera::simulation
