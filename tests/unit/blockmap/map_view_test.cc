#include "blockmap/map_view.h"

#include <gtest/gtest.h>

#include <map>
#include <ranges>

#include "blockmap/run_writer.h"
#include "protocol/shard_methods.h"
#include "support/fake_cluster.h"

namespace caldera {
namespace {

constexpr MapReference kSnapshot{FakeCluster::kShard, MapId(1), Version(2)};
constexpr uint64_t kRangeBlockCount = 16;
constexpr uint64_t kRangeCount = 3;
constexpr size_t kReaderCount = 64;

// The time until the shard evaluates a request, and from then until its response arrives.
struct Delays {
  Duration request{};
  Duration response = 5ms;
};

// Version 1 maps block 0 to `chunk`, in a run. Version 2 discards that block, in the tail.
class MapViewTest : public testing::Test {
 protected:
  using ViewResult = std::optional<Result<std::shared_ptr<MapView>>>;
  using LookupResult = std::optional<Result<LocationList>>;

  MapViewTest() {
    std::ranges::transform(cluster.nodes | std::views::take(kFragmentCount),
                           chunk.placement.begin(), &FakeStorageNode::id);
    header.set_map(kSnapshot.map.value);
    header.add_snapshot_versions(kSnapshot.version.value);
    header.set_range_block_count(kRangeBlockCount);
    *range.add_chunks() = to_proto(chunk);
    append_entry({.object = chunk.id, .block_count = 1, .kind = EntryKind::kChunk});
    destage_tail();
    append_entry({.block_count = 1});
    rpc::Server& server = cluster.metadata.get_server();
    server.handle(methods::kLoadMap,
                  [this](proto::LoadMapRequest request) { return load_map(std::move(request)); });
    server.handle(methods::kLoadRange, [this](proto::LoadRangeRequest request) {
      return load_range(std::move(request));
    });
  }

  void append_entry(MapEntry entry) {
    header.set_version(header.version() + 1);
    entry.version = Version(header.version());
    tail.push_back(entry);
  }

  void record_edit() {
    header.set_edit_count(header.edit_count() + 1);
    range.set_edit_count(header.edit_count());
  }

  void destage_tail() {
    RunWriter writer(cluster.io.writer, cluster.session, proto::SPACE_CLASS_DESTAGE);
    ASSERT_TRUE(cluster.run(writer.add_entries(tail)));
    const auto written =
        cluster.run(writer.finish(Version(header.destaged_version()), Version(header.version())));
    *range.add_runs() = to_proto(written.value().run);
    header.set_destaged_version(header.version());
    tail.clear();
    record_edit();
  }

  void repair_chunk() {
    chunk.replace_fragment(0, cluster.nodes.back().id, {SessionId(1), 2});
    *range.mutable_chunks(0) = to_proto(chunk);
    record_edit();
  }

  Task<Result<proto::MapRoot>> load_map(proto::LoadMapRequest request) {
    const Delays delays = map_delays[map_load_count++];
    co_await sleep_for(delays.request);
    if (request.map() != kSnapshot.map.value) {
      co_return load_parent_map();
    }
    proto::MapRoot root;
    *root.mutable_header() = header;
    for (uint64_t index = 0; index < kRangeCount; ++index) {
      root.add_range_indexes(index);
    }
    for (const MapEntry& entry : tail) {
      if (entry.version.value > request.start_after()) {
        append_record(*root.mutable_tail(), entry);
        ++sent_entry_count;
        if (entry.kind == EntryKind::kChunk) {
          *root.add_tail_chunks() = to_proto(chunk);
        }
      }
    }
    co_await sleep_for(delays.response);
    co_return root;
  }

  virtual Result<proto::MapRoot> load_parent_map() {
    return make_error(ErrorCode::kNotFound, "the parent does not exist");
  }

  virtual Task<Result<proto::LoadRangeResponse>> load_range(proto::LoadRangeRequest request) {
    proto::LoadRangeResponse response;
    *response.mutable_header() = header;
    if (request.range_index() == 0) {
      *response.mutable_range() = range;
      co_await sleep_for(std::exchange(next_range_delay, {}));
    } else if (map_load_count < required_map_load_count) {
      co_return make_error(ErrorCode::kIo, "injected failure");
    }
    co_return response;
  }

  const ViewResult& start_load() {
    auto& result = cluster.client.create<ViewResult>();
    cluster.client.spawn(store_result(MapView::load_snapshot(context, kSnapshot), result));
    return result;
  }

  MapView& load_view(bool is_head) {
    auto view = cluster.run(is_head ? MapView::load_head(context, kSnapshot.shard, kSnapshot.map)
                                    : MapView::load_snapshot(context, kSnapshot));
    return *cluster.client.create<std::shared_ptr<MapView>>(std::move(view).value());
  }

  const LookupResult& start_lookup(MapView& view, uint64_t block) {
    auto& result = cluster.client.create<LookupResult>();
    cluster.client.spawn(store_result(view.find_locations(block, block + 1), result));
    return result;
  }

  Location wait_for_location(const LookupResult& result) {
    cluster.simulator.run_until([&] { return result.has_value(); });
    return result.value().value().front();
  }

  // Runs lookups that fail until `view` has requested its root again.
  void force_reload(MapView& view, size_t lookup_count = 1) {
    required_map_load_count = map_load_count + 1;
    const uint64_t block = ++last_failing_range_index * kRangeBlockCount;
    std::vector<const LookupResult*> results(lookup_count);
    std::ranges::generate(results, [&] { return &start_lookup(view, block); });
    for (const LookupResult* const result : results) {
      wait_for_location(*result);
    }
  }

  FakeCluster cluster;
  MapContext& context = cluster.client.create<MapContext>(cluster.io, kMiB, 0);
  Chunk chunk{.id = {SessionId(1), 1}, .block_count = 1};
  proto::MapHeader header;
  proto::Range range;
  std::vector<MapEntry> tail;
  std::map<size_t, Delays> map_delays;  // By the index of the request.
  Duration next_range_delay{};
  size_t map_load_count = 0;
  size_t required_map_load_count = 0;
  uint64_t last_failing_range_index = 0;
  size_t sent_entry_count = 0;
};

TEST_F(MapViewTest, LateResponsesDoNotExposeOverwrittenData) {
  map_delays = {{1, {.response = 500ms}}, {2, {.request = 100ms}}};
  const ViewResult& first_load = start_load();
  start_load();
  start_load();
  cluster.simulator.run_for(20ms);
  MapView& view = *first_load.value().value();
  next_range_delay = 700ms;
  start_lookup(view, 1);
  cluster.simulator.run_for(20ms);
  destage_tail();
  cluster.simulator.run_for(200ms);
  EXPECT_EQ(wait_for_location(start_lookup(view, 0)).entry.kind, EntryKind::kZero);
}

// A read reports a loss if it fails between two reloads with the same edit count.
TEST_F(MapViewTest, ALookupAfterAReloadIgnoresAnOlderRangeResponse) {
  destage_tail();
  range.mutable_runs()->RemoveLast();
  MapView& view = load_view(/*is_head=*/false);
  next_range_delay = 700ms;
  start_lookup(view, 0);
  cluster.simulator.run_for(20ms);
  repair_chunk();
  force_reload(view);
  EXPECT_EQ(wait_for_location(start_lookup(view, 0)).chunk->placement, chunk.placement);
}

TEST_F(MapViewTest, AViewThatIsNewerThanItsShardIsReplaced) {
  const auto old_state = std::tuple(header, range, tail);
  destage_tail();
  MapView& view = load_view(/*is_head=*/false);
  std::tie(header, range, tail) = old_state;
  const LookupResult& result = start_lookup(view, 0);
  ASSERT_TRUE(cluster.simulator.run_until([&] { return result.has_value(); }, 1s));
  EXPECT_TRUE(has_error(result.value(), ErrorCode::kFenced));
  EXPECT_EQ(wait_for_location(start_lookup(load_view(/*is_head=*/false), 0)).entry.kind,
            EntryKind::kZero);
}

TEST_F(MapViewTest, ConcurrentReadersShareTheFirstLoad) {
  for (size_t index = 0; index < kReaderCount; ++index) {
    start_load();
  }
  load_view(/*is_head=*/false);
  EXPECT_EQ(map_load_count, 1);
}

TEST_F(MapViewTest, FailedLookupsShareAReloadWithoutTailEntries) {
  for (const bool is_head : {false, true}) {
    MapView& view = load_view(is_head);
    sent_entry_count = map_load_count = 0;
    map_delays[0].response = 100ms;
    force_reload(view, kReaderCount);
    EXPECT_LE(map_load_count, 2);
    EXPECT_EQ(sent_entry_count, 0);
  }
}

TEST_F(MapViewTest, AReloadFetchesTailChunksOnlyAfterAnEdit) {
  append_entry({.object = chunk.id, .block_count = 1, .kind = EntryKind::kChunk});
  MapView& view = load_view(/*is_head=*/true);
  repair_chunk();
  force_reload(view);
  EXPECT_EQ(wait_for_location(start_lookup(view, 0)).chunk->placement, chunk.placement);
  sent_entry_count = 0;
  force_reload(view);
  EXPECT_EQ(sent_entry_count, 0);
}

// The first two loads of the map's range fail. Then the parent's range fails, as after the
// flattening of the parent, and a flattening of the map releases the parent during the reload.
class FlattenedMapViewTest : public MapViewTest {
 protected:
  FlattenedMapViewTest() {
    *header.mutable_parent() = to_proto(MapReference{kSnapshot.shard, MapId(9), kSnapshot.version});
  }

  Result<proto::MapRoot> load_parent_map() override {
    if (std::exchange(is_parent_loaded, true)) {
      if (ends_flattening) {
        header.clear_parent();
        record_edit();
      }
      return MapViewTest::load_parent_map();
    }
    proto::MapRoot root;
    root.mutable_header()->add_snapshot_versions(kSnapshot.version.value);
    root.mutable_header()->set_range_block_count(kRangeBlockCount);
    root.add_range_indexes(1);
    return root;
  }

  Task<Result<proto::LoadRangeResponse>> load_range(proto::LoadRangeRequest request) override {
    if (request.map() != kSnapshot.map.value || ++range_load_count <= 2) {
      co_return make_error(ErrorCode::kNotFound, "injected failure");
    }
    co_return co_await MapViewTest::load_range(std::move(request));
  }

  bool ends_flattening = true;
  bool is_parent_loaded = false;
  size_t range_load_count = 0;
};

TEST_F(FlattenedMapViewTest, ALookupIsRepeatedIfItsReloadFindsAnAncestorReleased) {
  MapView& view = load_view(/*is_head=*/false);
  const LookupResult& result = start_lookup(view, kRangeBlockCount);
  ASSERT_TRUE(cluster.simulator.run_until([&] { return result.has_value(); }, 10s));
  EXPECT_TRUE(result.value());
}

TEST_F(FlattenedMapViewTest, ALookupFailsIfAnAncestorStaysMissing) {
  ends_flattening = false;
  MapView& view = load_view(/*is_head=*/false);
  const LookupResult& result = start_lookup(view, kRangeBlockCount);
  ASSERT_TRUE(cluster.simulator.run_until([&] { return result.has_value(); }, 10s));
  EXPECT_TRUE(has_error(result.value(), ErrorCode::kNotFound));
}

}  // namespace
}  // namespace caldera
