#include "worker/backup_runner.h"

#include <list>
#include <map>

#include "backup/backup_creation.h"
#include "backup/cluster_snapshot.h"
#include "base/counters.h"
#include "base/log.h"
#include "protocol/backup_job_methods.h"
#include "protocol/redirected_calls.h"
#include "runtime/future.h"

namespace caldera {
namespace {

// The backup of a small volume is a dozen requests in sequence.
constexpr size_t kMaxJobCount = 32;

constexpr Duration kPollInterval = 1s;
constexpr Duration kMinPollInterval = 20ms;  // The results of that time share a poll.
constexpr Duration kReadTimeout = 5min;

// A failed job keeps its slot this long, which limits the rate of failures.
constexpr Duration kFailureDelay = 1s;

const Counter kFinishedBackups("backups_finished");
const Counter kFailedBackups("backups_failed");

// The jobs that run at once share it, and with it their memory and bandwidth.
struct OpenRepository {
  OpenRepository(std::shared_ptr<backup::ObjectStore> store, const backup::EncryptionKey& key,
                 backup::BlockingExecutor& executor)
      : repository(std::move(store), key, executor) {}

  Task<> claim_repository(std::string cluster_uuid) {
    const Status status = co_await repository.claim_for_cluster(std::move(cluster_uuid));
    has_failed = !status;
    claim.set_value(status);
  }

  backup::Repository repository;
  Future<Status> claim;
  bool has_failed = false;
  TaskScope tasks;
};

class BackupRunner {
 public:
  BackupRunner(ObjectIo& io, BackupAccess access)
      : cluster_(io.cluster), access_(std::move(access)), readers_(io, kReadTimeout) {
    // A job that waits for another shard would keep its slot and its part of the lookup window.
    readers_.probes_ancestors = true;
  }

  Task<> run() {
    proto::PollBackupsRequest request;
    request.set_worker(cluster_.get_runtime().random() | 1);
    while (true) {
      // The previous release does not know the method.
      if (cluster_.get_format_version() < kFormatVersion4) {
        co_await sleep_for(kPollInterval);
        continue;
      }
      describe_jobs(request);
      const auto response = co_await cluster_.get_cluster_group().call(
          methods::kPollBackups, request, {.deadline = get_time() + kBackupClaimTimeout});
      if (response) {
        request.clear_results();
        apply_response(*response);
      } else if (!jobs_.empty()) {
        log_warning("backup poll failed, jobs cancelled", {{"error", response.error()}});
        jobs_.clear();
      }
      co_await sleep_for(kMinPollInterval);
      if (std::ranges::none_of(jobs_, [](const Job& job) { return job.status.has_value(); })) {
        co_await job_finished_.wait_for(kPollInterval);
      }
    }
  }

 private:
  struct Job {
    proto::BackupJob description;
    std::optional<Status> status;
    TaskScope task;
  };

  void describe_jobs(proto::PollBackupsRequest& request) {
    request.clear_running_jobs();
    for (const Job& job : jobs_) {
      if (job.status) {
        proto::PollBackupsRequest::Result& result = *request.add_results();
        *result.mutable_job() = job.description;
        result.set_error(*job.status ? "" : job.status->error().message);
      } else {
        *request.add_running_jobs() = job.description;
      }
    }
    jobs_.remove_if([](const Job& job) { return job.status.has_value(); });
    request.set_free_slot_count(subtract_saturating(kMaxJobCount, jobs_.size()));
  }

  void apply_response(const proto::PollBackupsResponse& response) {
    for (const proto::BackupJob& cancelled : response.cancelled_jobs()) {
      jobs_.remove_if([&](const Job& job) {
        return job.description.SerializeAsString() == cancelled.SerializeAsString();
      });
    }
    for (const proto::BackupJob& description : response.new_jobs()) {
      Job& job = jobs_.emplace_back();
      job.description = description;
      job.task.spawn(run_job(job));
    }
    std::erase_if(repositories_, [](const auto& entry) { return entry.second.expired(); });
    for (const auto& [address, open] : repositories_) {
      const auto rate = response.bytes_per_second().find(address);
      open.lock()->repository.set_upload_rate(
          rate == response.bytes_per_second().end() ? 0 : rate->second);
    }
  }

  Task<> run_job(Job& job) {
    const Status status = co_await back_up_snapshot(job.description);
    (status ? kFinishedBackups : kFailedBackups).add();
    if (!status) {
      log_warning("backup failed", {{"volume", job.description.volume()},
                                    {"snapshot", job.description.snapshot()},
                                    {"error", status.error()}});
      co_await sleep_for(kFailureDelay);
    }
    job.status = status;
    job_finished_.notify_all();
  }

  Result<std::shared_ptr<OpenRepository>> open_repository(const std::string& text) {
    std::shared_ptr<OpenRepository> open = repositories_[text].lock();
    if (!open || open->has_failed) {
      ASSIGN_OR_RETURN(const S3Address address, parse_repository_address(text));
      repositories_[text] = open = std::make_shared<OpenRepository>(
          access_.open_store(address), access_.encryption_key, *executor_);
      open->tasks.spawn(open->claim_repository(cluster_.get_cluster_uuid()));
    }
    return open;
  }

  Task<Status> back_up_snapshot(const proto::BackupJob& job) {
    CO_ASSIGN_OR_RETURN(const auto open, open_repository(job.repository()));
    CO_RETURN_IF_ERROR(co_await open->claim.wait());
    const ShardId shard(job.shard());
    proto::Target target;
    target.set_volume(job.volume());
    target.set_snapshot(job.snapshot());
    CO_ASSIGN_OR_RETURN(const auto source,
                        co_await backup::open_cluster_snapshot(readers_, shard, target));
    backup::CreationOptions options;
    if (job.keep_count() != 0) {
      options.keep_count = job.keep_count();
    }
    const auto created = co_await backup::create_backup(open->repository, *source, options);
    if (has_error(created, ErrorCode::kAlreadyExists)) {
      // Recovered metadata has repeated a run. The backup of its first execution stands for it.
      log_warning("backup skipped", {{"volume", job.volume()}, {"error", created.error()}});
    } else if (!created) {
      co_return std::unexpected(created.error());
    } else if (!created->cleanup) {
      log_warning("expired backup objects remain",
                  {{"volume", job.volume()}, {"error", created->cleanup.error()}});
    }
    proto::RecordBackupRequest record;
    record.set_volume(job.volume());
    record.set_repository(get_repository_tag(job.repository()));
    record.mutable_snapshot()->set_name(job.snapshot());
    record.mutable_snapshot()->set_created_at_ms(source->get_description().created_at_ms());
    CO_RETURN_IF_ERROR(co_await call_with_redirects(cluster_, shard, methods::kRecordBackup, record,
                                                    {.deadline = get_time() + kReadTimeout}));
    co_return Status();
  }

  ClusterClient& cluster_;
  BackupAccess access_;
  std::unique_ptr<backup::BlockingExecutor> executor_ = access_.make_executor();
  backup::SnapshotReaders readers_;
  std::map<std::string, std::weak_ptr<OpenRepository>> repositories_;
  WaitQueue job_finished_;
  std::list<Job> jobs_;
};

}  // namespace

Task<> run_backup_jobs(ObjectIo& io, BackupAccess access) {
  BackupRunner runner(io, std::move(access));
  co_await runner.run();
}

}  // namespace caldera
