// Concurrent random operations and faults, checked against a reference model.
#include <map>

#include "store_harness.h"

namespace caldera::storage {
namespace {

struct ModelFragment {
  std::string content;          // Everything that was sent.
  uint32_t durable_length = 0;  // What the store must hold.
  bool is_segment = false;
  bool is_sealed = false;
  bool is_deleting = false;
  bool is_deleted = false;
};

class StoreModel {
 public:
  explicit StoreModel(uint64_t seed)
      : harness_(seed,
                 {.size = (2 + seed % 3) * kMiB, .sector_size = seed % 2 == 0 ? 512U : 4096U}) {}

  void run_operations() {
    // Phases without deletions fill the disk.
    const double delete_probability = random_.draw_bool(0.4) ? 0 : 0.3;
    for (uint64_t remaining = random_.draw_below(300); remaining > 0; --remaining) {
      if (random_.draw_bool(delete_probability)) {
        harness_.process.spawn(delete_fragment(draw_sequence()));
      } else if (random_.draw_bool(0.15)) {
        harness_.process.spawn(put_chunk());
      } else if (random_.draw_bool(0.3)) {
        harness_.process.spawn(read_fragment(draw_sequence()));
      } else {
        harness_.process.spawn(append_extents());
      }
      harness_.simulator.run_for(random_.draw_duration(0us, random_.draw_bool(0.1) ? 20ms : 200us));
    }
  }

  // The migration runs concurrently with the next operations.
  void start_migration() { harness_.process.spawn(raise_format_version()); }

  void inject_crash() {
    if (random_.draw_bool(0.2)) {
      harness_.disk.fail_next_write();
      run_operations();
      // Also triggers the failure if no operation has written.
      EXPECT_FALSE(harness_.process.run(harness_.store->store_identity({})));
    }
    random_.draw_bool(0.8) ? harness_.process.lose_power() : harness_.process.crash();
  }

  // After bit rot the store may lose anything, but must not return wrong data.
  void inject_bit_rot() {
    harness_.disk.corrupt_random_byte();
    for (auto& [sequence, fragment] : fragments_) {
      fragment.durable_length = 0;
      fragment.is_deleted = false;
    }
    has_bit_rot_ = true;
  }

  void recover_and_verify() {
    harness_.reopen_store();
    for (auto& [sequence, fragment] : fragments_) {
      const FragmentId id = make_fragment_id(sequence);
      if (harness_.process.run(harness_.store->check_for_damage(id))) {
        ASSERT_TRUE(has_bit_rot_) << "sequence " << sequence;
        // The shard does this once the fragment has been replaced.
        ASSERT_TRUE(harness_.process.run(harness_.store->delete_fragments({id})));
      }
      const uint32_t length = harness_.store->get_index().get_length(id);
      ASSERT_GE(length, fragment.is_deleting || has_bit_rot_ ? 0 : fragment.durable_length);
      ASSERT_LE(length, fragment.is_deleted ? 0 : fragment.content.size());
      if (length > 0) {
        ASSERT_TRUE(harness_.read_whole_fragment(id) == fragment.content.substr(0, length));
      }
      fragment.is_sealed |= length != fragment.content.size();
      fragment.durable_length = length;
    }
  }

  void verify_space_returns() {
    std::vector<FragmentId> all_fragments;
    all_fragments.reserve(fragments_.size());
    for (const auto& [sequence, fragment] : fragments_) {
      all_fragments.push_back(make_fragment_id(sequence));
    }
    ASSERT_TRUE(harness_.process.run(harness_.store->delete_fragments(all_fragments)));
    harness_.simulator.run_for(1s);
    const proto::NodeSpace space = harness_.store->get_space();
    EXPECT_EQ(space.used_bytes(), 0);
    EXPECT_GT(space.user_available_bytes(), space.capacity_bytes() / 2);
    const uint64_t write_count = harness_.disk.get_counters().write_count;
    harness_.simulator.run_for(10s);
    EXPECT_EQ(harness_.disk.get_counters().write_count, write_count);
  }

  uint64_t get_no_space_count() const { return no_space_count_; }

 private:
  // Returns a fragment that is not deleted if it can, and prefers recent ones.
  uint64_t draw_sequence() {
    std::vector<uint64_t> candidates;
    for (const auto& [sequence, fragment] : fragments_) {
      if (!fragment.is_deleted) {
        candidates.push_back(sequence);
      }
    }
    const size_t count = std::min<size_t>(candidates.size(), random_.draw_bool(0.5) ? 5 : 1000);
    return count == 0 ? 0 : candidates[candidates.size() - 1 - random_.draw_below(count)];
  }

  void record_failure(const Error& error) {
    no_space_count_ += error.code == ErrorCode::kNoSpace ? 1 : 0;
    EXPECT_TRUE(error.code == ErrorCode::kNoSpace || error.code == ErrorCode::kIo || has_bit_rot_)
        << error.message;
  }

  Task<> raise_format_version() {
    (void)co_await harness_.store->raise_format_version(kFormatVersion2);
  }

  Task<> append_extents() {
    std::vector<AppendExtent> extents;
    BufferChain data;
    for (uint64_t remaining = 1 + random_.draw_below(4); remaining > 0; --remaining) {
      uint64_t sequence = draw_sequence();
      if (!fragments_[sequence].is_segment || fragments_[sequence].is_sealed) {
        sequence = fragments_.size();
        fragments_[sequence].is_segment = true;
      }
      std::string& content = fragments_[sequence].content;
      data.push_back(random_.draw_buffer(
          kCellSize * (1 + random_.draw_below(random_.draw_bool(0.05) ? 128 : 4))));
      extents.push_back(describe_extent(make_fragment_id(sequence), content.size(), data.back()));
      content += copy_to_string(data.back());
    }
    const Status status = co_await append_durably(*harness_.store, extents, flatten_chain(data));
    for (const AppendExtent& extent : extents) {
      ModelFragment& fragment = fragments_[extent.fragment.object.sequence];
      fragment.is_sealed |= !status;
      if (status) {
        fragment.durable_length = std::max(fragment.durable_length, extent.offset + extent.length);
      }
    }
    if (!status) {
      record_failure(status.error());
    }
  }

  Task<> put_chunk() {
    const uint64_t sequence = fragments_.size();
    const FragmentId id = make_fragment_id(sequence);
    const uint32_t seed = compute_fragment_seed(id.shard, id.object, id.index);
    const Buffer rows =
        draw_rows(random_, 1 + random_.draw_below(random_.draw_bool(0.3) ? 40 : 3), seed);
    fragments_[sequence].content = copy_to_string(rows);
    const auto space_class = static_cast<proto::SpaceClass>(random_.draw_below(3));
    const Status status = co_await harness_.store->put_chunk(id, seed, space_class, rows);
    if (status) {
      fragments_[sequence].durable_length = rows.size();
    } else {
      record_failure(status.error());
    }
  }

  Task<> read_fragment(uint64_t sequence) {
    const ModelFragment& fragment = fragments_[sequence];
    if (fragment.durable_length == 0) {
      co_return;
    }
    std::vector<ByteRange> ranges;
    std::string expected;
    for (uint32_t offset = 0, remaining = 1 + random_.draw_below(3); remaining > 0; --remaining) {
      offset += random_.draw_below(fragment.durable_length - offset);
      const uint32_t length = 1 + random_.draw_below(fragment.durable_length - offset);
      ranges.push_back({offset, length});
      expected += fragment.content.substr(offset, length);
    }
    const IoPriority priority =
        random_.draw_bool(0.5) ? IoPriority::kForeground : IoPriority::kBackground;
    const auto data =
        co_await harness_.store->read_fragment(make_fragment_id(sequence), ranges, priority);
    if (data) {
      EXPECT_TRUE(copy_to_string(flatten_chain(*data)) == expected) << "sequence " << sequence;
    } else if (!fragment.is_deleting) {
      record_failure(data.error());
    }
  }

  Task<> delete_fragment(uint64_t sequence) {
    ModelFragment& fragment = fragments_[sequence];
    const FragmentId id = make_fragment_id(sequence);
    const bool is_put_in_flight = !fragment.is_segment && fragment.durable_length == 0;
    fragment.is_deleting = fragment.is_sealed = true;
    const Status status = co_await harness_.store->delete_fragments({id});
    fragment.is_deleted |= status && !is_put_in_flight;
    EXPECT_TRUE(status || has_error(status, ErrorCode::kIo)) << status.error().message;
  }

  std::map<uint64_t, ModelFragment> fragments_{{0, {}}};
  uint64_t no_space_count_ = 0;
  bool has_bit_rot_ = false;
  StoreHarness harness_;
  SeededRandom& random_ = harness_.random;
};

// Returns the count of writes that found the disk full.
uint64_t run_model(uint64_t seed, bool has_bit_rot, bool migrates = false) {
  SCOPED_TRACE(testing::Message() << "seed " << seed);
  StoreModel model(seed);
  for (int round = 0; round < 10 && !testing::Test::HasFailure(); ++round) {
    if (migrates && round > 0) {
      model.start_migration();
    }
    model.run_operations();
    model.inject_crash();
    if (has_bit_rot) {
      model.inject_bit_rot();
    }
    model.recover_and_verify();
  }
  model.verify_space_returns();
  return model.get_no_space_count();
}

uint64_t get_seed_count() {
  const char* value = std::getenv("CALDERA_SEED_COUNT");
  return value == nullptr ? 25 : std::stoull(value);
}

TEST(StoreModelTest, KeepsAcknowledgedDataThroughCrashesAndFullDisks) {
  uint64_t no_space_count = 0;
  for (uint64_t seed = 0; seed < get_seed_count() && !HasFailure(); ++seed) {
    no_space_count += run_model(seed, false);
  }
  EXPECT_GT(no_space_count, 0);
}

TEST(StoreModelTest, HoldsDuringAndAfterTheMigrationToVersion2) {
  for (uint64_t seed = 0; seed < get_seed_count() && !HasFailure(); ++seed) {
    run_model(seed, seed % 4 == 3, true);
  }
}

TEST(StoreModelTest, ReturnsNoWrongDataAfterBitRot) {
  for (uint64_t seed = 0; seed < get_seed_count() && !HasFailure(); ++seed) {
    run_model(seed, true);
  }
}

}  // namespace
}  // namespace caldera::storage
