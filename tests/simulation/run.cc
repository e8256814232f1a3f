#include "simulation/run.h"

#include "management/check.h"
#include "management/metadata_groups.h"
#include "management/status.h"
#include "management/upgrade.h"
#include "simulation/metadata_operator.h"
#include "simulation/random_choice.h"
#include "simulation/scenario.h"
#include "simulation/sequence_writer.h"
#include "simulation/tolerance_audit.h"
#include "simulation/workload.h"

namespace caldera::simulation {
namespace {

// Each step of a run must end within this virtual time, once no fault is active.
constexpr Duration kStepTimeout = 120s;
constexpr Duration kPollInterval = 1s;
constexpr Duration kMaxScrubDuration = 5s;

class Run {
 public:
  explicit Run(uint64_t seed)
      : scenario_(draw_scenario(seed)),
        cluster_(seed, scenario_.cluster, scenario_.simulator),
        workload_(cluster_.get_client().create<Workload>(cluster_, scenario_.workload)) {}

  RunResult execute() {
    Report& report = cluster_.get_report();
    report.record_event("scenario: {}", format_scenario(scenario_));
    cluster_.get_client().spawn(run_printed_recovery_steps(cluster_, status_lock_));
    bool is_passing = run_step("startup", cluster_.wait_until_ready()) &&
                      run_step("volume creation", workload_.create_initial_volumes());
    for (uint32_t round = 0;
         is_passing && round < scenario_.round_count && !ledger_.has_lost_rows(); ++round) {
      is_passing = (round == 0 || wait_for_scrub()) && run_round();
    }
    if (is_passing && scenario_.disaster_faults && !ledger_.has_lost_rows()) {
      is_passing = wait_for_scrub() && run_disaster_round();
    }
    if (is_passing && scenario_.checks_progress && !ledger_.has_lost_rows()) {
      is_passing = wait_for_scrub() && run_progress_round();
    }
    if (is_passing && run_step("volume deletion", workload_.delete_volumes()) &&
        run_step("reclamation", wait_until([this] { return check_reclamation(); }))) {
      report.record_event("run ended: sent_bytes={}",
                          cluster_.get_simulator().get_links().get_sent_bytes());
    }
    return {report.get_violation(), report.get_trace_checksum(), report.get_counters()};
  }

 private:
  bool run_round() {
    cluster_.get_client().execute([&] { workload_.start(); });
    FaultInjector injector(cluster_, scenario_.faults);
    injector.run_for(scenario_.round_duration);
    const auto failures = scenario_.audits_status_under_faults
                              ? choose_failures_under_faults(injector)
                              : std::nullopt;
    injector.end_faults();
    if (failures && !verify_content_without(*failures)) {
      return false;
    }
    return_disks(injector);
    return run_step("completion of operations", complete_operations()) && verify_recovery();
  }

  // The volumes of the workload stay detached and unchanged, so no forced quorum may alter them.
  bool run_disaster_round() {
    auto& writer = cluster_.get_client().create<SequenceWriter>(cluster_, scenario_.workload);
    if (!run_step("detachment", workload_.detach_volumes()) ||
        !run_step("creation of the sequence volume", writer.create_volume())) {
      return false;
    }
    cluster_.get_client().execute([&] { writer.start(); });
    run_for(kPollInterval);  // Every replica then has the volume.
    FaultInjector injector(cluster_, *scenario_.disaster_faults);
    injector.run_for(scenario_.round_duration);
    injector.end_faults();
    return_disks(injector);
    if (!run_step("disaster recovery", run_printed_disaster_recovery(cluster_, status_lock_))) {
      return false;
    }
    restart_gateways();
    return run_step("read of the sequence volume", writer.stop()) &&
           run_step("deletion of the sequence volume", writer.delete_volume()) && verify_recovery();
  }

  // The faults are as many as the status tolerates, and end only after the checks.
  bool run_progress_round() {
    const auto status = cluster_.get_client().run(get_status(cluster_.make_context()));
    cluster_.get_client().execute([&] { workload_.start(); });
    FaultInjector injector(cluster_, {});
    const ImpairedStorage storage = injector.inject_lasting_faults(
        std::min<uint32_t>(status.tolerated_write_failure_count, kParityFragmentCount),
        status.tolerated_metadata_failure_count);
    run_for(scenario_.round_duration);
    const bool is_passing =
        run_step("operations under lasting faults", workload_.stop()) &&
        run_step("writes under lasting faults", workload_.verify_progress()) &&
        run_step("reads under lasting faults", workload_.verify_content()) &&
        run_step("repair under lasting faults",
                 wait_until([&] { return check_repair(storage.stopped_nodes); })) &&
        verify_content_without(
            add_storage_failures(storage.unreliable_nodes, storage.stopped_nodes));
    injector.end_faults();
    return is_passing && verify_recovery();
  }

  void return_disks(FaultInjector& injector) {
    injector.return_disks();
    injector.apply_pending_rollbacks();
    if (ledger_.has_lost_rows()) {
      cluster_.accept_data_loss();
    }
  }

  // A drain cannot finish while a chunk has a lost row.
  Task<Status> complete_operations() {
    CO_RETURN_IF_ERROR(co_await workload_.stop());
    if (ledger_.has_lost_rows()) {
      co_return Status();
    }
    co_return co_await workload_.finish_drain();
  }

  bool verify_recovery() {
    if (!run_step("metadata changes", wait_until_groups_converged(cluster_.make_context()))) {
      return false;
    }
    if (ledger_.has_lost_rows()) {
      run_for(kNodeDetectionPeriod);  // The status may still show the nodes before their restart.
      restart_gateways();
      return run_step("return of the nodes", cluster_.wait_until_ready()) &&
             run_step("read of surviving blocks", workload_.verify_surviving_content());
    }
    if (!run_step("progress of writes", workload_.verify_progress()) || !wait_for_redundancy()) {
      return false;
    }
    if (scenario_.faults.weights["finalize_upgrade"] != 0 &&
        !run_step("upgrade", finish_upgrade())) {
      return false;
    }
    return random_.draw_bool(0.5) ? verify_content_without(choose_failures_at_full_redundancy())
                                  : run_step("final read", workload_.verify_content());
  }

  // A node can be declared down after its fault has ended, if its next heartbeat is late.
  Task<Status> finish_upgrade() {
    co_await sleep_for(kNodeDetectionPeriod);
    co_return co_await finalize_upgrade(cluster_.make_context());
  }

  // Includes at least kParityFragmentCount storage nodes, even if the status tolerates fewer.
  NodeList choose_failures_at_full_redundancy() {
    return add_storage_failures(choose_failures().value_or(NodeList()), {});
  }

  // Extends `failures` to kParityFragmentCount storage nodes, with none of `excluded_nodes`.
  NodeList add_storage_failures(NodeList failures, const NodeList& excluded_nodes) {
    NodeList storage_nodes = cluster_.get_nodes(NodeRole::kStorage);
    std::erase_if(storage_nodes,
                  [&](const Node* node) { return std::ranges::count(excluded_nodes, node) != 0; });
    while (std::cmp_less(std::ranges::count(failures, NodeRole::kStorage, &Node::role),
                         kParityFragmentCount)) {
      if (Node* node = draw_element(random_, storage_nodes);
          std::ranges::count(failures, node) == 0) {
        failures.push_back(node);
      }
    }
    return failures;
  }

  bool wait_for_redundancy() {
    const bool is_passing =
        run_step("return to full redundancy", wait_until([this] { return check_redundancy(); }));
    ledger_.forget_faults();
    workload_.record_full_redundancy();
    for (Node& node : cluster_.get_nodes()) {
      node.was_metadata_disk_substituted = false;
    }
    return is_passing;
  }

  // The deep check reads only fragments. Bit rot elsewhere stays latent until a scrub pass ends.
  bool wait_for_scrub() {
    run_scrub_pass();
    const bool is_passing = wait_for_redundancy();
    for (Node& node : cluster_.get_nodes()) {
      if (node.role == NodeRole::kStorage) {
        node.monitored_disk->has_multiple_bit_flips = false;
      }
    }
    return is_passing;
  }

  // The active faults last for no time, a node's detection period, or also a scrub pass.
  std::optional<NodeList> choose_failures_under_faults(FaultInjector& injector) {
    if (random_.draw_bool(0.6)) {
      workload_.record_worker_pause();
      injector.reduce_redundancy();
    }
    Instant scrub_start_time = Instant::min();
    if (random_.draw_bool(0.3) && !scenario_.faults.weights.contains("slow_disk")) {
      scrub_start_time = cluster_.get_simulator().get_time();
      run_scrub_pass();
    }
    run_for(draw_one_of<Duration>(random_, {0s, kNodeDetectionPeriod, kNodeDetectionPeriod}));
    return ledger_.has_lost_rows() ? std::nullopt : choose_failures(scrub_start_time);
  }

  std::optional<NodeList> choose_failures(Instant scrub_start_time = Instant::min()) {
    const Instant request_time = cluster_.get_simulator().get_time();
    const management::ClusterStatus status =
        cluster_.get_client().run(get_status(cluster_.make_context()));
    cluster_.get_report().record_event(
        "status: tolerated_data_failure_count={} tolerated_metadata_failure_count={} {}",
        status.tolerated_data_failure_count, status.tolerated_metadata_failure_count,
        fmt::join(status.problems, " "));
    return choose_tolerated_failures(cluster_, status, request_time, scrub_start_time);
  }

  // Reads everything while `failed_nodes` have no power.
  bool verify_content_without(const NodeList& failed_nodes) {
    const std::string name =
        fmt::format("read without the tolerated nodes {}",
                    fmt::join(failed_nodes | std::views::transform(&Node::get_name), ","));
    for (Node* node : failed_nodes) {
      node->process.lose_power();
    }
    run_step(name, workload_.stop());
    restart_gateways();
    const bool is_passing = run_step(name, workload_.verify_content());
    for (Node* node : failed_nodes) {
      node->process.restart();
    }
    return is_passing;
  }

  // Empties their caches.
  void restart_gateways() {
    for (Node* gateway : cluster_.get_nodes(NodeRole::kGateway)) {
      gateway->process.restart();
    }
  }

  void run_scrub_pass() {
    run_for(scenario_.cluster.storage.scrub.pass_interval + kMaxScrubDuration);
  }

  void run_for(Duration duration) {
    cluster_.run_until([] { return false; }, duration);
  }

  // Runs `task` in the client process. Returns false if there is a violation.
  bool run_step(std::string_view name, Task<Status> task) {
    Report& report = cluster_.get_report();
    if (report.get_violation()) {
      return false;
    }
    report.record_event("step started: {}", name);
    last_problem_ = "no reply";
    step_result_.reset();
    cluster_.get_client().spawn(store_result(std::move(task), step_result_));
    if (cluster_.run_until([&] { return step_result_.has_value(); }, kStepTimeout)) {
      report.expect_success(*step_result_, name);
    } else if (!report.get_violation()) {
      const auto status = cluster_.get_client().run(get_status(cluster_.make_context()));
      report.record_event(
          "space: raw_capacity_bytes={} raw_used_bytes={} stored_bytes={} dead_bytes={} "
          "segment_count={} tail_entry_count={}",
          status.raw_capacity_bytes, status.raw_used_bytes, status.stored_bytes, status.dead_bytes,
          status.segment_count, status.tail_entry_count);
      report.record_violation("{} timed out: {} (status: {})", name, last_problem_,
                              fmt::join(status.problems, " "));
    }
    return !report.get_violation();
  }

  Task<Status> wait_until(std::function<Task<Status>()> check) {
    while (true) {
      const Status status = co_await check();
      if (status) {
        co_return status;
      }
      last_problem_ = status.error().message;
      co_await sleep_for(kPollInterval);
    }
  }

  Task<Status> check_redundancy() {
    const management::ClusterStatus status = co_await get_status(cluster_.make_context());
    if (status.health != management::Health::kOk ||
        status.tolerated_data_failure_count != kParityFragmentCount) {
      co_return make_error(ErrorCode::kBusy, "{}", fmt::join(status.problems, " "));
    }
    CO_RETURN_IF_ERROR(co_await check_fragments());
    co_return Status();
  }

  Task<Status> check_repair(NodeList stopped_nodes) {
    const management::ClusterStatus status = co_await get_status(cluster_.make_context());
    for (const management::NodeInfo& node : status.nodes) {
      if (node.is_up && std::ranges::count(stopped_nodes, node.name, &Node::get_name) != 0) {
        co_return make_error(ErrorCode::kBusy, "{} counts as up", node.name);
      }
    }
    if (!status.is_metadata_available || status.degraded_chunk_count != 0) {
      co_return make_error(ErrorCode::kBusy, "degraded_chunk_count={}",
                           status.degraded_chunk_count);
    }
    co_return Status();
  }

  Task<Status> check_reclamation() {
    const management::ClusterStatus status = co_await get_status(cluster_.make_context());
    if (status.raw_used_bytes != 0) {
      co_return make_error(ErrorCode::kBusy, "raw_used_bytes={}", status.raw_used_bytes);
    }
    CO_ASSIGN_OR_RETURN(const auto report, co_await check_fragments());
    if (report.referenced_fragment_count != 0) {
      co_return make_error(ErrorCode::kBusy, "referenced_fragment_count={}",
                           report.referenced_fragment_count);
    }
    co_return Status();
  }

  Task<Result<management::CheckReport>> check_fragments() {
    CO_ASSIGN_OR_RETURN(auto report,
                        co_await check_cluster(cluster_.make_context(), {.is_deep = true}));
    if (report.missing_fragment_count + report.corrupt_fragment_count +
            report.orphan_fragment_count !=
        0) {
      co_return make_error(ErrorCode::kBusy, "missing={} corrupt={} orphan={}: {}",
                           report.missing_fragment_count, report.corrupt_fragment_count,
                           report.orphan_fragment_count, fmt::join(report.problems, " "));
    }
    co_return report;
  }

  Scenario scenario_;
  std::optional<Status> step_result_;
  std::string last_problem_;  // Why the current step has not ended.
  Semaphore status_lock_{1};
  Cluster cluster_;
  CellLedger& ledger_ = cluster_.get_ledger();
  SeededRandom& random_ = cluster_.get_simulator().get_random();
  Workload& workload_;
};

}  // namespace

RunResult run_seed(uint64_t seed) { return Run(seed).execute(); }

}  // namespace caldera::simulation
