#include "storage/self_test.h"

#include "base/log.h"
#include "protocol/reachability_methods.h"
#include "rpc/builtin_methods.h"

namespace caldera::storage {
namespace {

constexpr Duration kTestInterval = 10s;
constexpr Duration kRetryDelay = 1s;
constexpr Duration kNextReplicaDelay = 200ms;
constexpr Duration kDiskTimeout = 15s;  // Two of them are the timeout of a put.
constexpr Duration kReachabilityTimeout = rpc::kDefaultCallTimeout + 2s;

}  // namespace

SelfTest::SelfTest(Disk& disk, FragmentStore& store, ClusterClient& cluster)
    : disk_(disk), store_(store), cluster_(cluster) {
  tests_.spawn(repeat_test(&SelfTest::test_disk, kTestInterval));
  tests_.spawn(repeat_test(&SelfTest::test_network, 0s));
}

Task<> SelfTest::wait_until_healthy() {
  while (failing_test_count_ > 0) {
    co_await test_passed_.wait();
  }
}

Task<> SelfTest::wait_until_reached(Instant deadline) {
  if (!was_reached_) {
    co_await test_passed_.wait_until(deadline);
  }
}

Task<> SelfTest::repeat_test(Task<Status> (SelfTest::*run_test)(), Duration delay) {
  constexpr size_t kFailureThreshold = 2;
  for (;; delay = cluster_.scale_heartbeat_interval(kTestInterval)) {
    co_await sleep_for(delay);
    size_t failure_count = 0;
    for (Status status; !(status = co_await (this->*run_test)());) {
      if (++failure_count == kFailureThreshold) {
        log_error("self-test failed, so this node counts as down", {{"error", status.error()}});
        ++failing_test_count_;
      }
      co_await sleep_for(kRetryDelay);
    }
    if (failure_count >= kFailureThreshold) {
      log_info("self-test passed", {{"failure_count", failure_count}});
      --failing_test_count_;
      test_passed_.notify_all();
    }
  }
}

Task<Status> SelfTest::test_disk() {
  std::optional<Status> status;
  TaskScope access;
  access.spawn(store_result(access_disk(), status));
  if (!status) {
    co_await access.wait_for_next(get_time() + kDiskTimeout);
  }
  co_return status
      ? *status
      : make_error(ErrorCode::kTimeout, "a disk request took over {} s", kDiskTimeout / 1s);
}

// The sector is random, so that one bad sector does not fail two tests.
Task<Status> SelfTest::access_disk() {
  const uint32_t sector_size = disk_.get_sector_size();
  const uint64_t sector = cluster_.get_runtime().random.draw_below(disk_.get_size() / sector_size);
  CO_RETURN_IF_ERROR(co_await disk_.read(sector * sector_size, sector_size));
  co_return co_await store_.get_log().wait_until_durable(store_.get_log().get_end());
}

Task<Status> SelfTest::test_network() {
  CO_RETURN_IF_ERROR(co_await ask_replicas());
  was_reached_ = true;
  test_passed_.notify_all();
  co_return Status();
}

// Fails if some replica of the cluster group cannot reach this node, and none can.
Task<Status> SelfTest::ask_replicas() {
  const std::vector<Address> replicas = cluster_.get_cluster_group().get_replicas();
  const size_t first_index =
      get_checking_replica_index(store_.get_identity().node, replicas.size());
  std::vector<std::optional<Status>> results(replicas.size());
  const auto has_passed = [&] {
    return std::ranges::any_of(results, [](const auto& result) { return result && *result; });
  };
  TaskScope queries;
  for (size_t index = 0; index < replicas.size() && !has_passed(); ++index) {
    queries.spawn(store_result(ask_replica(replicas[(first_index + index) % replicas.size()]),
                               results[index]));
    if (!queries.empty()) {
      // Each further replica costs two TLS handshakes, and a slow one is probably busy with those.
      co_await queries.wait_for_next(get_time() +
                                     cluster_.scale_heartbeat_interval(kNextReplicaDelay));
    }
  }
  while (!has_passed() && !queries.empty()) {
    co_await queries.wait_for_next();
  }
  const auto failure = std::ranges::find_if(results, [](const auto& result) {
    return result && has_error(*result, ErrorCode::kUnavailable);
  });
  co_return has_passed() || failure == results.end() ? Status() : **failure;
}

// kUnavailable: `replica` cannot reach this node. kNotFound: it is down, or lacks the registration.
Task<Status> SelfTest::ask_replica(Address replica) {
  proto::CheckReachabilityRequest request;
  request.set_node(store_.get_identity().node.value);
  request.set_padding(std::string(kReachabilityPaddingSize, '\0'));
  const auto response = co_await cluster_.get_rpc().call(
      replica, methods::kCheckReachability, request, {}, {.timeout = kReachabilityTimeout});
  if (response) {
    const std::string& error = response->body.error();
    co_return error.empty() ? Status()
                            : make_error(ErrorCode::kUnavailable, "{} {}", replica, error);
  }
  // The small ping has another connection than the request, whose packets may be stuck.
  if ((has_error(response, ErrorCode::kTimeout) || has_error(response, ErrorCode::kUnavailable)) &&
      co_await cluster_.get_rpc().call(replica, rpc::kPing, {}, {},
                                       {.lane = rpc::Lane::kControl})) {
    co_return make_error(ErrorCode::kUnavailable, "{} answers only small messages: check the MTU",
                         replica);
  }
  co_return make_error(ErrorCode::kNotFound, "{} did not run the test", replica);
}

}  // namespace caldera::storage
