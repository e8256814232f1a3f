#include <map>
#include <random>
#include <thread>

#include "metadata/shard/chunk_table.h"
#include "metadata/shard/owner_index.h"
#include "shard_test_support.h"

namespace caldera::shard_test {
namespace {

using ChunkModel = std::map<ObjectId, Chunk>;

void expect_equal(const ChunkTable& table, const ChunkModel& model, NodeId node) {
  std::vector<Chunk> expected;
  uint64_t live_block_count = 0;
  for (const auto& [id, chunk] : model) {
    expected.push_back(chunk);
    live_block_count += chunk.live_block_count;
  }
  EXPECT_EQ(std::vector(table.begin(), table.end()), expected);
  EXPECT_EQ(table.get_live_block_count(), live_block_count);
  EXPECT_EQ(table.get_stored_block_count(), model.size() * kMaxChunkBlockCount);
  std::erase_if(expected,
                [&](const Chunk& chunk) { return std::ranges::count(chunk.placement, node) == 0; });
  EXPECT_EQ(table.find_on_node(node), expected);
}

Chunk draw_chunk(std::mt19937_64& random, uint32_t node_count) {
  Chunk chunk{.id = {SessionId(1 + random() % 3), random() % 200},
              .block_count = kMaxChunkBlockCount,
              .version = Version(random()),
              .live_block_count = static_cast<uint32_t>(random() % (kMaxChunkBlockCount + 1)),
              .relocation_count = static_cast<uint8_t>(random()),
              .missing_fragments = static_cast<FragmentMask>(random() % 2048)};
  std::ranges::generate(chunk.placement, [&] { return NodeId(1 + random() % node_count); });
  while (random() % 3 == 0) {
    const uint32_t index = random() % kFragmentCount;
    chunk.replace_fragment(index, chunk.placement[index], {SessionId(9), random()});
  }
  return chunk;
}

void compare_with_model(uint32_t node_count) {
  std::mt19937_64 random(node_count);
  ChunkTable table;
  ChunkModel model;
  for (int step = 0; step < 15'000; ++step) {
    const Chunk chunk = draw_chunk(random, node_count);
    if (model.insert_or_assign(chunk.id, chunk).second) {
      table.insert(chunk);
    } else {
      table.replace(chunk);
    }
    ASSERT_EQ(table.find(chunk.id), chunk);
    if (step % 500 == 0) {
      expect_equal(table, model, chunk.placement[3]);
      table.erase({chunk.id, model.begin()->first});
      model.erase(model.begin());
      model.erase(chunk.id);
      ASSERT_EQ(table.find(chunk.id), std::nullopt);
    }
  }
  expect_equal(table, model, NodeId(node_count + 1));
}

TEST(ChunkTableTest, MatchesAnOrderedMap) { compare_with_model(40); }

// The dictionary belongs to the thread, so other tests do not find it full.
TEST(ChunkTableTest, StoresMoreNodesThanItHasCodes) {
  std::thread(compare_with_model, 1'000'000'000).join();
}

TEST(OwnerIndexTest, MatchesAnOrderedMap) {
  std::mt19937_64 random(1);
  OwnerIndex index;
  std::map<ObjectId, ObjectOwner> model;
  const auto check_object = [&](ObjectId object) {
    const ObjectOwner* const owner = index.find(object);
    ASSERT_EQ(owner != nullptr, model.contains(object));
    ASSERT_TRUE(owner == nullptr || *owner == model.at(object));
  };
  // The sequences surround a multiple of 2^32. Phases of growth and shrinkage split and drop pages.
  for (int step = 0; step < 400'000; ++step) {
    const ObjectId object{SessionId(random() % 2), (uint64_t{1} << 32) - 1000 + random() % 2000};
    ASSERT_NO_FATAL_FAILURE(check_object(object));
    if (const bool is_growing = step / 50'000 % 2 == 0; is_growing && !model.contains(object)) {
      index.insert(object, model[object] = {MapId(random() % 50), random() % 50});
    } else if ((!is_growing || random() % 4 == 0) && model.erase(object) != 0) {
      index.erase(object);
    }
    ASSERT_EQ(index.size(), model.size());
  }
}

}  // namespace
}  // namespace caldera::shard_test
