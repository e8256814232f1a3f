// Applies random commands, valid and invalid, and checks the invariants after each one.
#include <random>

#include "metadata/shard/invariants.h"
#include "shard_test_support.h"

namespace caldera::shard_test {
namespace {

constexpr int kStepCount = 500;

class ShardRandomTest : public ShardMachineTest, public testing::WithParamInterface<uint64_t> {
 protected:
  // A second replica, which is often replaced by a checkpoint, must return the same results.
  std::string apply_entry(const std::string& entry) override {
    const std::string result = ShardMachineTest::apply_entry(entry);
    EXPECT_EQ(replica_.apply(last_index, entry), result);
    return result;
  }

  void run_step() {
    if (writers_.empty() || draw_below(25) == 0) {
      add_writer();
      return;
    }
    Writer& writer =
        writers_[writers_.size() - 1 - draw_below(std::min<size_t>(writers_.size(), 3))];
    if (!get_state().sessions.contains(writer.session) || draw_below(5) == 0) {
      run_management_command();
    } else if (get_state().maps.contains(writer.map)) {
      run_writer_command(writer);
    }
  }

  void check_invariants() {
    const Status status = caldera::check_invariants(get_state());
    ASSERT_TRUE(status) << status.error().message;
    const std::map<FragmentId, NodeId> referenced = scan_references();
    HashMap<NodeId, uint64_t> fragment_counts;
    for (const auto& [fragment, node] : referenced) {
      ASSERT_FALSE(get_state().is_garbage(fragment)) << fmt::format("fragment={}", fragment);
      ++fragment_counts[node];
    }
    ASSERT_EQ(fragment_counts, get_state().references.get_fragment_counts());
    for (auto& [fragment, was_garbage] : garbage_history_) {
      const bool is_garbage_now = get_state().is_garbage(fragment);
      ASSERT_TRUE(is_garbage_now || !was_garbage) << fmt::format("fragment={}", fragment);
      ASSERT_EQ(is_garbage_now,
                !referenced.contains(fragment) && get_state().is_past_watermark(fragment.object));
      was_garbage = is_garbage_now;
    }
  }

  void check_checkpoint() {
    if (pending_checkpoint_) {
      ASSERT_EQ(read_pieces(*pending_checkpoint_), expected_pieces_);
    }
    expected_pieces_ = read_pieces(*machine.capture_checkpoint());
    ASSERT_EQ(read_pieces(*replica_.capture_checkpoint()), expected_pieces_);
    ASSERT_TRUE(restore_pieces(replica_, expected_pieces_));
    const ShardState& restored = replica_.get_state();
    ASSERT_EQ(restored.tail_entry_count, get_state().tail_entry_count);
    ASSERT_EQ(restored.current_leases, get_state().current_leases);
    ASSERT_EQ(restored.draining_targets, get_state().draining_targets);
    ASSERT_EQ(restored.references.get_incomplete_object_count(),
              get_state().references.get_incomplete_object_count());
    for (const auto& [fragment, was_garbage] : garbage_history_) {
      ASSERT_EQ(restored.is_garbage(fragment), was_garbage);
    }
    pending_checkpoint_ = machine.capture_checkpoint();
  }

  void delete_everything() {
    for (const Writer& writer : writers_) {
      close_session(writer.session);
    }
    for (uint64_t volume = 1; volume <= last_volume_; ++volume) {
      (void)apply_command(commands::kDetach, make_targets_request(volume));
      ASSERT_EQ(delete_volume(volume), std::nullopt);
    }
    ASSERT_TRUE(apply_command(commands::kDropUnusedRanges, proto::Empty()));
  }

 private:
  uint64_t draw_below(uint64_t bound) { return random_() % bound; }
  uint64_t draw_volume() { return last_volume_ - draw_below(std::min<uint64_t>(last_volume_, 3)); }

  // Returns a fresh name, or sometimes one that is referenced or garbage.
  ObjectId draw_object(SessionId session) {
    uint64_t& last_sequence = last_sequences_[session];
    const ObjectId id{session,
                      draw_below(4) == 0 ? 1 + draw_below(last_sequence + 1) : ++last_sequence};
    for (const uint32_t index : {0, 1}) {
      garbage_history_.try_emplace({id, kShard, index}, false);
    }
    return id;
  }

  void add_writer() {
    const uint64_t volume =
        last_volume_ == 0 || draw_below(2) == 0 ? ++last_volume_ : draw_volume();
    (void)apply_command(commands::kCreateVolumes, make_create_request(volume));
    const auto attached =
        apply_command(commands::kAttach, make_attach_request(volume, "gateway-0"));
    const auto request = make_open_request(open_session(), attached.value());
    const auto opened = apply_command(commands::kOpenAttachment, request);
    writers_.push_back(make_writer(request, opened.value_or(proto::OpenAttachmentResponse())));
  }

  void run_writer_command(Writer& writer) {
    const MapState& map = get_map(writer);
    writer.version = map.version;
    const ObjectId object = draw_object(writer.session);
    switch (draw_below(8)) {
      case 0:
        commit_entries(writer, 0, {{.block_count = 8, .kind = EntryKind::kChunk}},
                       {make_chunk(object)});
        break;
      case 1:
        (void)apply_command(
            commands::kDestage,
            make_destage_request(writer, map.destaged_version.value, {make_chunk(object)}));
        break;
      case 2:
        advance_watermark(writer.session, object.sequence);
        break;
      case 3:
        compact_range(map, object);
        break;
      case 4:
        repair_chunk(map, object);
        break;
      case 5:
        mark_missing({object, kShard, 0});
        break;
      default:
        commit_entries(writer, object.sequence, {make_journal_entry(draw_below(70), 0)});
    }
  }

  void compact_range(const MapState& map, ObjectId object) {
    const RangeState* const range = map.ranges.find(0);
    if (range == nullptr) {
      return;
    }
    proto::CompactRequest request;
    request.set_session(object.session.value);
    request.set_map(map.id.value);
    for (size_t index = draw_below(range->runs.size()); index < range->runs.size(); ++index) {
      *request.add_input_runs() = to_proto(range->runs[index].run);
    }
    caldera::Run output =
        make_run(request.input_runs(0).base_version(), range->runs.back().run.last_version.value);
    for (const Chunk& chunk : range->chunks) {
      if (output.contains(chunk.version) && draw_below(2) == 0) {
        *request.add_removed_chunks() = to_proto(chunk.id);
      }
    }
    if (draw_below(4) != 0) {
      output.page_chunks.resize(draw_below(2), object);
      *request.mutable_output_run() = to_proto(output);
      *request.add_added_chunks() = to_proto(make_chunk(object));
    }
    (void)apply_command(commands::kCompact, request);
  }

  void repair_chunk(const MapState& map, ObjectId replacement) {
    const ChunkTable& chunks = map.ranges.contains(0) ? map.ranges.get(0).chunks : map.tail_chunks;
    if (!chunks.empty()) {
      const Chunk chunk = *(chunks.begin() + draw_below(chunks.size()));
      (void)apply_command(commands::kRepair,
                          make_repair_request(map.id, chunk, 11 + draw_below(4), replacement));
    }
  }

  void run_management_command() {
    const uint64_t volume = draw_volume();
    const std::string snapshot = fmt::format("snapshot-{}", draw_below(2));
    auto request = make_targets_request(volume, snapshot);
    request.set_request_id(fmt::to_string(draw_below(100)));
    switch (draw_below(10)) {
      case 0:
        close_session(writers_[draw_below(writers_.size())].session);
        break;
      case 1:
        (void)apply_command(commands::kDetach, make_targets_request(volume));
        break;
      case 2:
        (void)apply_command(commands::kReleaseLease,
                            make_release_request(writers_[draw_below(writers_.size())]));
        break;
      case 3:
        delete_volume(volume);
        break;
      case 4:
        (void)apply_command(commands::kRollbackVolumes, request);
        break;
      case 5:
        (void)apply_command(commands::kDeleteSnapshots, request);
        break;
      case 6:
        create_clone(volume, snapshot);
        break;
      default:
        create_snapshot(volume, snapshot);
    }
  }

  void create_clone(uint64_t volume, const std::string& snapshot) {
    const auto pin = pin_snapshot(volume, snapshot, last_volume_ + 1)->pins(0);
    if (pin.has_reference()) {
      auto request = make_create_request(++last_volume_);
      *request.mutable_items(0)->mutable_parent() = pin.reference();
      EXPECT_EQ(get_error_code(apply_command(commands::kCreateVolumes, request)), std::nullopt);
    }
  }

  // Reads the maps, not the reference index.
  std::map<FragmentId, NodeId> scan_references() const {
    std::map<FragmentId, NodeId> fragments;
    const auto add_chunk = [&](const Chunk& chunk) {
      for (uint32_t index = 0; index < kFragmentCount; ++index) {
        EXPECT_TRUE(
            fragments.emplace(chunk.get_fragment_id(kShard, index), chunk.placement[index]).second);
      }
    };
    for (const auto& [id, map] : get_state().maps) {
      EXPECT_TRUE(
          !map->parent ||
          get_state().maps.get(map->parent->map).retained_versions.contains(map->parent->version));
      for (const MapEntry& entry : map->tail) {
        EXPECT_NE(get_state().references.find_owner(entry.object), nullptr);
      }
      for (const TailSegment& entry : map->segments) {
        add_chunk({entry.segment.id, entry.segment.placement});
      }
      std::ranges::for_each(map->tail_chunks, add_chunk);
      for (const auto& [index, range] : map->ranges) {
        std::ranges::for_each(range->chunks, add_chunk);
      }
    }
    return fragments;
  }

  std::mt19937_64 random_{GetParam()};
  ShardStateMachine replica_{kShard};
  std::vector<Writer> writers_;
  uint64_t last_volume_ = 0;
  std::map<SessionId, uint64_t> last_sequences_;
  std::map<FragmentId, bool> garbage_history_;
  std::unique_ptr<raft::Checkpoint> pending_checkpoint_;  // Read after further commands.
  std::vector<std::string> expected_pieces_;
};

TEST_P(ShardRandomTest, KeepsInvariantsAndReclaimsEverything) {
  for (int step = 0; step < kStepCount; ++step) {
    run_step();
    ASSERT_NO_FATAL_FAILURE(check_invariants()) << "step=" << step;
    if (step % 20 == 0) {
      ASSERT_NO_FATAL_FAILURE(check_checkpoint()) << "step=" << step;
    }
  }
  delete_everything();
  check_invariants();
  EXPECT_TRUE(get_state().maps.empty());
  EXPECT_TRUE(get_state().pins.empty());
  EXPECT_TRUE(get_state().draining_targets.empty());
  EXPECT_EQ(get_state().tail_entry_count, 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, ShardRandomTest, testing::Range<uint64_t>(1, 13));

}  // namespace
}  // namespace caldera::shard_test
