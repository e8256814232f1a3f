#include "simulation/protocol_monitor.h"

#include <gtest/gtest.h>

#include "protocol/shard_methods.h"
#include "protocol/storage_methods.h"

namespace caldera::simulation {
namespace {

// Puts a chunk at 1 s, and erases the disk of its fragment 0 at 3 s. The tests start at 13 s.
class ProtocolMonitorTest : public testing::Test {
 protected:
  static constexpr ShardId kShard{1};
  static constexpr std::string_view kHost = "storage-0";
  static constexpr Instant kBeforePut{};
  static constexpr Instant kBeforeErasure{2s};
  static constexpr Instant kAfterErasure{4s};

  ProtocolMonitorTest() {
    simulator.run_for(1s);
    for (uint32_t index = 0; index < kFragmentCount; ++index) {
      chunk.placement[index] = NodeId(index + 1);
      const FragmentId id = chunk.get_fragment_id(kShard, index);
      proto::PutRequest put;
      put.set_node(chunk.placement[index].value);
      put.set_fragment(reinterpret_cast<const char*>(&id), sizeof(id));
      observe_call({fmt::format("storage-{}", index), methods::kPut.id, put.SerializeAsString(),
                    std::string(kRowSize, 'x')});
    }
    simulator.run_for(2s);
    monitor.record_erasure(kHost);
    simulator.run_for(10s);
  }

  void observe_call(const Request& request) { monitor.observe_request(request)(""); }

  // Returns the violation after a successful destage of the chunk, or "".
  std::string check_destage() {
    proto::DestageRequest destage;
    destage.set_shard(kShard.value);
    *destage.add_additions()->add_chunks() = to_proto(chunk);
    observe_call({"metadata-0", methods::kDestage.id, destage.SerializeAsString(), ""});
    return report.get_violation().value_or("");
  }

  void expect_erasure_violation() {
    const std::string violation = check_destage();
    EXPECT_TRUE(violation.contains("which was erased before")) << violation;
  }

  Simulator simulator{1};
  Report report{simulator};
  ProtocolMonitor monitor{report, simulator};
  Chunk chunk{.id = {SessionId(1), 1}, .block_count = 1};
};

TEST_F(ProtocolMonitorTest, AcceptsAnErasedFragmentThatASubstituteDiskHas) {
  monitor.record_old_image(kHost, kBeforeErasure, true);
  simulator.run_for(10s);
  EXPECT_EQ(check_destage(), "");
}

TEST_F(ProtocolMonitorTest, RejectsTheFragmentAfterTheErasedDiskReturns) {
  monitor.record_old_image(kHost, kBeforeErasure, true);
  monitor.record_disk_return(kHost);
  simulator.run_for(10s);
  expect_erasure_violation();
}

TEST_F(ProtocolMonitorTest, AcceptsAnErasedFragmentThatARollbackRestores) {
  monitor.record_old_image(kHost, kBeforeErasure, false);
  monitor.record_old_image(kHost, simulator.get_time(), true);
  monitor.record_disk_return(kHost);
  simulator.run_for(10s);
  EXPECT_EQ(check_destage(), "");
}

TEST_F(ProtocolMonitorTest, RejectsAnErasedFragmentThatNoImageHas) {
  monitor.record_old_image(kHost, kBeforePut, false);
  monitor.record_old_image(kHost, kAfterErasure, false);
  monitor.record_old_image("storage-1", kBeforeErasure, false);
  expect_erasure_violation();
}

}  // namespace
}  // namespace caldera::simulation
