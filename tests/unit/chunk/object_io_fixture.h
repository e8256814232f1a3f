#pragma once

#include <gtest/gtest.h>

#include "base/checksum.h"
#include "chunk/row_reader.h"
#include "runtime/future.h"
#include "support/fake_cluster.h"

namespace caldera {

// A FakeCluster with random blocks, and the operations that the coded I/O tests share.
class ObjectIoFixture : public FakeCluster {
 public:
  explicit ObjectIoFixture(size_t block_count, FakeClusterOptions options = {})
      : FakeCluster(options), blocks(block_count) {
    std::ranges::generate(blocks, [&] { return simulator.get_random().draw_buffer(kBlockSize); });
  }

  Result<WrittenChunk> write_chunk() {
    return run(io.writer.write_chunk(session, blocks, proto::SPACE_CLASS_USER));
  }

  // Fails the test if the read succeeds with other content than `blocks`.
  Status read_chunk(const Chunk& chunk, const std::vector<BlockSpan>& spans) {
    ASSIGN_OR_RETURN(const std::vector<Buffer> actual,
                     run(io.reader.read_chunk(kShard, chunk, spans, ReadPriority::kForeground)));
    std::vector<Buffer> expected;
    for (const BlockSpan& span : spans) {
      std::copy_n(blocks.begin() + span.first_block, span.block_count,
                  std::back_inserter(expected));
    }
    EXPECT_TRUE(have_equal_content(actual, expected));
    return {};
  }

  Status read_chunk(const Chunk& chunk) { return read_chunk(chunk, {{0, chunk.block_count}}); }

  // Reads through the RowReader, with the check of read_chunk().
  Task<Status> read_row(const Chunk& chunk, uint32_t block) {
    struct AwaitedRead final : RowRead {
      void handle_blocks(Result<std::span<Buffer>> buffers) override {
        result.set_value(buffers ? Result<Buffer>(buffers->front())
                                 : std::unexpected(buffers.error()));
      }

      Future<Result<Buffer>> result;
    } read;
    read.reset_request(kShard, std::make_shared<Chunk>(chunk), /*separates_blocks=*/true);
    read.try_add_block(block);
    rows.start_read(read, kEndOfIteration);
    CO_ASSIGN_OR_RETURN(const Buffer actual, co_await read.result.wait());
    EXPECT_TRUE(have_equal_content({actual}, {blocks.at(block)}));
    co_return Status();
  }

  // Reads every `step`th block, with the check of read_chunk().
  Status read_segment(const Segment& segment, uint32_t step = 1) {
    std::vector<JournalBlock> locations;
    std::vector<Buffer> expected;
    for (uint32_t index = 0; index < blocks.size(); index += step) {
      locations.push_back({index, compute_checksum(blocks[index].get_bytes())});
      expected.push_back(blocks[index]);
    }
    ASSIGN_OR_RETURN(
        const std::vector<Buffer> actual,
        run(io.reader.read_segment(kShard, segment, locations, ReadPriority::kForeground)));
    EXPECT_TRUE(have_equal_content(actual, expected));
    return {};
  }

  std::string& get_fragment(const Chunk& chunk, uint32_t index) {
    return get_node(chunk.placement[index]).fragments.at(chunk.get_fragment_id(kShard, index));
  }

  std::string& get_fragment(const Segment& segment, uint32_t index) {
    return get_node(segment.placement[index]).fragments.at({segment.id, kShard, index});
  }

  // Returns the virtual time that `function` takes.
  template <typename Function>
  Duration measure_duration(Function function) {
    const Instant start_time = simulator.get_time();
    function();
    return simulator.get_time() - start_time;
  }

  std::vector<Buffer> blocks;
  RowReader& rows = client.create<RowReader>(cluster_client, io.reader);

 private:
  static bool have_equal_content(const std::vector<Buffer>& left,
                                 const std::vector<Buffer>& right) {
    const auto get_content = [](const Buffer& buffer) {
      return to_string_view(buffer.get_bytes());
    };
    return std::ranges::equal(left, right, {}, get_content, get_content);
  }
};

}  // namespace caldera
