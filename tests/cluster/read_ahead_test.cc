#include "cluster/gateway_fixture.h"
#include "management/volumes.h"

namespace caldera {
namespace {

constexpr uint32_t kBlockCount = 4096;
constexpr uint32_t kRequestBlockCount = 64;

// Each request of a scan has one block in each of 64 chunks.
class ReadAheadTest : public GatewayFixture {
 protected:
  void SetUp() override {
    read_cache_size = kMiB;
    start_cluster({.gateway = {.destage = {.max_entry_age = 100ms}}});
    for (simulation::Node* const node : cluster->get_nodes(NodeRole::kWorker)) {
      node->process.crash();
    }
    ASSERT_TRUE(run(management::resize_volume(cluster->make_context(), kVolume, content_.size())));
    client_ = &connect(volume_uri);
    for (uint32_t chunk = 0; chunk < kRequestBlockCount; ++chunk) {
      for (uint32_t block = chunk; block < kBlockCount; block += kRequestBlockCount) {
        overwrite_block(block, static_cast<char>(1 + block % 101));
      }
      run_for(500ms);
    }
  }

  void overwrite_block(uint64_t block, char value) {
    ASSERT_TRUE(write_block(*client_, block, value));
    content_.replace(block * kBlockSize, kBlockSize, make_block(value));
  }

  // Verifies the blocks, and returns the number of storage reads.
  uint64_t scan_blocks(uint64_t first_block, uint64_t end_block) {
    constexpr uint32_t kLength = kRequestBlockCount * kBlockSize;
    const uint64_t initial_count = get_counter("rpc.read.ok");
    for (uint64_t offset = first_block * kBlockSize; offset < end_block * kBlockSize;
         offset += kLength) {
      const Buffer data = run(client_->call(nbd::Command::kRead, offset, kLength)).value();
      EXPECT_TRUE(to_string_view(data.get_bytes()) == content_.substr(offset, kLength)) << offset;
    }
    return get_counter("rpc.read.ok") - initial_count;
  }

 private:
  nbd::Client* client_ = nullptr;
  std::string content_ = std::string(size_t{kBlockCount} * kBlockSize, 0);
};

TEST_F(ReadAheadTest, ScanOfFragmentedDataNeedsFewReads) {
  const uint64_t read_count = scan_blocks(0, kBlockCount);
  EXPECT_GT(read_count, kRequestBlockCount);
  EXPECT_LT(read_count, kBlockCount / 3);
}

TEST_F(ReadAheadTest, ScanSeesWritesToItsWindow) {
  scan_blocks(0, 1024);
  overwrite_block(2000, 'x');
  EXPECT_EQ(scan_blocks(1024, 2048), kRequestBlockCount - 1);
  overwrite_block(3000, 'y');
  run_for(500ms);  // The write leaves the tail.
  scan_blocks(2048, kBlockCount);
}

}  // namespace
}  // namespace caldera
