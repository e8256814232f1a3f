#include "cluster/gateway_fixture.h"
#include "management/image_export.h"
#include "management/image_import.h"
#include "management/schedules.h"
#include "management/snapshots.h"
#include "management/volumes.h"

namespace caldera::management {
namespace {

class OneExtentImage final : public ImageSource {
 public:
  uint64_t get_size() const override { return kMiB; }
  Result<Extent> read_next_extent() override { return Extent{0, std::exchange(data_, {})}; }

 private:
  Buffer data_ = Buffer::copy_from(to_bytes(std::string(kMiB, 'a')));
};

class NullSink final : public ImageSink {
 public:
  Status begin(const ExportedSnapshot& /*snapshot*/) override { return {}; }
  Status write(uint64_t /*offset*/, ByteSpan /*data*/) override { return {}; }
  Status write_zeroes(uint64_t /*offset*/, uint64_t /*length*/) override { return {}; }
};

// Starts with data in kVolume, and with all storage nodes paused.
class TransferTest : public GatewayFixture {
 protected:
  void SetUp() override {
    start_cluster();
    ASSERT_TRUE(write_block(connect(volume_uri), 0, 'a'));
    for (simulation::Node* node : cluster->get_nodes(NodeRole::kStorage)) {
      node->process.pause();
    }
  }

  Context make_context() {
    return {cluster->make_context().cluster, cluster->get_client().get_clock().get_time() + 1min};
  }

  Task<> run_import() {
    Process& process = cluster->get_client();
    return store_result(import_image(make_context(), process.get_runtime().network, {},
                                     process.create<OneExtentImage>(), "imported", {}),
                        result);
  }

  std::optional<Result<uint64_t>> result;
};

TEST_F(TransferTest, ExportWithoutProgressFailsAtItsTimeout) {
  Process& process = cluster->get_client();
  process.spawn(store_result(export_image(make_context(), kVolume, process.create<NullSink>(),
                                          {.report_progress = [](uint64_t, uint64_t) {}}),
                             result));
  run_for(50s);
  EXPECT_FALSE(result);
  run_for(20s);
  EXPECT_TRUE(result && has_error(*result, ErrorCode::kUnavailable));
  EXPECT_TRUE(run(list_snapshots(make_context(), kVolume))->empty());
}

TEST_F(TransferTest, ImportWithoutProgressFailsAtItsTimeout) {
  cluster->get_client().spawn(run_import());
  run_for(80s);
  EXPECT_TRUE(result && has_error(*result, ErrorCode::kUnavailable));
  EXPECT_EQ(run(list_volumes(make_context()))->size(), 1);
}

TEST_F(TransferTest, ImportLeavesNoScheduledSnapshotOfIncompleteData) {
  ASSERT_TRUE(
      run(set_schedule(make_context(), {.name = "s", .interval_seconds = 5, .keep_count = 9})));
  const Instant kill_time = cluster->get_client().get_clock().get_time() + 10s;
  run([](Task<> import, Instant deadline) -> Task<> {
    TaskScope scope;
    scope.spawn(std::move(import));
    co_await sleep_until(deadline);
  }(run_import(), kill_time));
  cluster->get_client().spawn(run_import());
  run_for(10s);
  ASSERT_TRUE(run(delete_schedule(make_context(), "s")));
  for (simulation::Node* node : cluster->get_nodes(NodeRole::kStorage)) {
    node->process.resume();
  }
  run_for(50s);
  ASSERT_TRUE(result && *result);
  EXPECT_EQ(run(list_volumes(make_context()))->size(), 2);
  EXPECT_TRUE(run(list_snapshots(make_context(), "imported"))->empty());
}

}  // namespace
}  // namespace caldera::management
