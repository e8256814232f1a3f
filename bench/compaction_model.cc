// An offline model of reclamation under the main job, for comparing policies. It prints the blocks
// relocated for each block destaged. journal/compaction-policy.md has the results.
//
//   clang++-19 -std=c++23 -O2 bench/compaction_model.cc -o compaction_model
//   ./compaction_model SCORE SEPARATION CAPACITY_GIB AMPLE_FREE_FRACTION SCAN_FRACTION
//   ZIPF_EXPONENT
#include <algorithm>
#include <cmath>
#include <cstdio>
#include <map>
#include <random>
#include <string>
#include <vector>

namespace {

constexpr int kVolumeCount = 40;
constexpr int kVolumeBlockCount = 65536;
constexpr int kChunkBlockCount = 2048;
constexpr int kTicksPerSecond = 10;
constexpr int kSnapshotTickCount = 30 * kTicksPerSecond;
constexpr int kWarmUpTickCount = 8 * kSnapshotTickCount;
constexpr int kTickCount = 12 * kSnapshotTickCount;
constexpr int kWritesPerTick = 10000;
constexpr double kLowFreeWatermark = 0.03;

struct Policy {
  std::string score;       // greedy, generation, version_age[_root] or time_age[_root].
  std::string separation;  // none, snapshot, or a digit: snapshot and that many generations.
  double capacity_block_count;
  double high_free_watermark;
  double scan_fraction;
};

struct Chunk {
  int block_count = 0;
  int live_block_count = 0;
  int generation = 0;
  int tick = 0;
  long version = 0;
};

struct Volume {
  std::map<int, Chunk> chunks;
  // The chunk of each block: as the head shows it, and, if that differs, as the snapshot does.
  std::vector<int> head = std::vector<int>(kVolumeBlockCount);
  std::vector<int> snapshot = std::vector<int>(kVolumeBlockCount, -1);
  std::vector<bool> is_dirty = std::vector<bool>(kVolumeBlockCount);
  std::vector<int> dirty_blocks;
  long version = 0;
  long overwritten_block_count = 0;
};

std::discrete_distribution<int> make_zipf(int count, double exponent) {
  std::vector<double> weights;
  for (int rank = 1; rank <= count; ++rank) {
    weights.push_back(std::pow(rank, -exponent));
  }
  return {weights.begin(), weights.end()};
}

class Model {
 public:
  explicit Model(Policy policy) : policy_(std::move(policy)), volumes_(kVolumeCount) {
    for (Volume& volume : volumes_) {
      for (int block = 0; block < kVolumeBlockCount; block += kChunkBlockCount) {
        std::fill_n(&volume.head[block], kChunkBlockCount, add_chunk(volume, kChunkBlockCount, 0));
      }
    }
  }

  void run(double zipf_exponent) {
    std::mt19937_64 random(1);
    auto volume_ranks = make_zipf(kVolumeCount, 0.8);
    auto block_ranks = make_zipf(kVolumeBlockCount, zipf_exponent);
    for (; tick_ < kTickCount; ++tick_) {
      if (tick_ == kWarmUpTickCount) {
        counts_ = {};
      }
      if (tick_ % kSnapshotTickCount == 0 && zipf_exponent > 0) {
        std::ranges::for_each(volumes_, [&](Volume& volume) { replace_snapshot(volume); });
      }
      if (get_free_fraction() <= 0) {
        ++counts_.stalled_ticks;
      }
      for (int count = 0; count < kWritesPerTick && get_free_fraction() > 0; ++count) {
        write_block(volume_ranks(random), block_ranks(random) * 40503U % kVolumeBlockCount);
      }
      compact_volumes();
    }
    const double seconds = double{kTickCount - kWarmUpTickCount} / kTicksPerSecond;
    std::printf("relocated_per_destaged=%.2f destaged_mb_s=%.0f scans_s=%.1f stalled_ticks=%ld\n",
                counts_.relocated / counts_.destaged, counts_.destaged * 4096e-6 / seconds,
                counts_.scans / seconds, counts_.stalled_ticks);
  }

 private:
  double get_free_fraction() const {
    return 1 - stored_block_count_ / policy_.capacity_block_count;
  }

  int add_chunk(Volume& volume, int block_count, int generation) {
    volume.chunks[++last_chunk_] = {block_count, block_count, generation, tick_, volume.version};
    stored_block_count_ += block_count;
    return last_chunk_;
  }

  void write_block(int rank, int block) {
    Volume& volume = volumes_[rank];
    ++volume.version;
    if (!volume.is_dirty[block]) {
      volume.is_dirty[block] = true;
      volume.dirty_blocks.push_back(block);
    }
    if (static_cast<double>(volume.dirty_blocks.size()) >= 4096 * std::pow(rank + 1, -0.56)) {
      destage(volume);
    }
  }

  void destage(Volume& volume) {
    const int chunk = add_chunk(volume, volume.dirty_blocks.size(), 0);
    for (const int block : volume.dirty_blocks) {
      volume.head[block] = chunk;
      volume.is_dirty[block] = false;
      if (volume.snapshot[block] < -1) {
        volume.snapshot[block] = -volume.snapshot[block] - 2;
      }
    }
    volume.overwritten_block_count += volume.dirty_blocks.size();
    counts_.destaged += volume.dirty_blocks.size();
    volume.dirty_blocks.clear();
  }

  // A value of -2 - CHUNK marks a block that the snapshot still shares with the head.
  static void replace_snapshot(Volume& volume) {
    std::ranges::transform(volume.head, volume.snapshot.begin(), [](int id) { return -2 - id; });
    volume.overwritten_block_count += kVolumeBlockCount;
  }

  double get_score(const Volume& volume, const Chunk& chunk) const {
    const double gain =
        (chunk.block_count - chunk.live_block_count) / (chunk.live_block_count + 1e-9);
    const double version_age = (volume.version - chunk.version + 1.0) / kVolumeBlockCount;
    if (policy_.score == "version_age") {
      return gain * version_age;
    }
    if (policy_.score == "version_age_root") {
      return gain * std::sqrt(version_age);
    }
    const double time_age = (tick_ - chunk.tick + 1.0) / kSnapshotTickCount;
    if (policy_.score.starts_with("time_age")) {
      return gain * (policy_.score == "time_age" ? time_age : std::sqrt(time_age));
    }
    return policy_.score == "generation" ? gain * (1 + std::min(chunk.generation, 3)) / 2 : gain;
  }

  double get_min_score() const {
    const double slack = std::clamp((get_free_fraction() - kLowFreeWatermark) /
                                        (policy_.high_free_watermark - kLowFreeWatermark),
                                    0.0, 1.0);
    return 0.02 + 4 * slack * slack;
  }

  void compact_volumes() {
    for (Volume& volume : volumes_) {
      const double min_score = get_min_score();
      double gain = volume.overwritten_block_count;
      for (const auto& [id, chunk] : volume.chunks) {
        gain +=
            get_score(volume, chunk) >= min_score ? chunk.block_count - chunk.live_block_count : 0;
      }
      if (gain >= policy_.scan_fraction * kVolumeBlockCount * (get_free_fraction() > 0 ? 1 : 0.1)) {
        count_live_blocks(volume);
        relocate_victims(volume, min_score);
      }
    }
  }

  void count_live_blocks(Volume& volume) {
    std::vector<int> counts(last_chunk_ + 1);
    for (int block = 0; block < kVolumeBlockCount; ++block) {
      ++counts[volume.head[block]];
      ++counts[std::max(volume.snapshot[block], 0)];
    }
    for (auto& [id, chunk] : volume.chunks) {
      chunk.live_block_count = counts[id];
    }
    volume.overwritten_block_count = 0;
    ++counts_.scans;
  }

  int choose_stream(bool is_in_head, int generation) const {
    if (policy_.separation == "none" || (policy_.separation == "snapshot" && is_in_head)) {
      return 1;
    }
    return is_in_head ? std::min(generation + 1, std::stoi(policy_.separation)) : 0;
  }

  void relocate_victims(Volume& volume, double min_score) {
    std::vector<int> generations(last_chunk_ + 1, -1);  // Of the victims.
    std::erase_if(volume.chunks, [&](const auto& element) {
      const auto& [id, chunk] = element;
      const bool is_victim = chunk.live_block_count == 0 || get_score(volume, chunk) >= min_score;
      generations[id] = is_victim ? chunk.generation : -1;
      stored_block_count_ -= is_victim ? chunk.block_count : 0;
      return is_victim;
    });
    std::map<int, std::vector<int*>> streams;
    for (int block = 0; block < kVolumeBlockCount; ++block) {
      for (int* const id : {&volume.head[block], &volume.snapshot[block]}) {
        if (*id > 0 && generations[*id] >= 0) {
          streams[choose_stream(id == &volume.head[block], generations[*id])].push_back(id);
        }
      }
    }
    for (const auto& [stream, blocks] : streams) {
      write_stream(volume, stream, blocks);
    }
    for (int block = 0; block < kVolumeBlockCount; ++block) {
      volume.snapshot[block] =
          volume.snapshot[block] < -1 ? -2 - volume.head[block] : volume.snapshot[block];
    }
  }

  void write_stream(Volume& volume, int stream, const std::vector<int*>& blocks) {
    int chunk = 0;
    for (size_t index = 0; index < blocks.size(); ++index) {
      if (index % kChunkBlockCount == 0) {
        chunk = add_chunk(volume, std::min<int>(kChunkBlockCount, blocks.size() - index), stream);
      }
      *blocks[index] = chunk;
    }
    counts_.relocated += blocks.size();
  }

  struct Counts {
    double destaged = 0;
    double relocated = 0;
    double scans = 0;
    long stalled_ticks = 0;
  };

  Policy policy_;
  std::vector<Volume> volumes_;
  int tick_ = 0;
  int last_chunk_ = 0;
  double stored_block_count_ = 0;
  Counts counts_;
};

}  // namespace

int main(int argument_count, char** arguments) {
  if (argument_count != 7) {
    std::fputs("expected 6 arguments: see the top of compaction_model.cc\n", stderr);
    return 2;
  }
  Model model({arguments[1], arguments[2], std::stod(arguments[3]) * 262144,
               std::stod(arguments[4]), std::stod(arguments[5])});
  model.run(std::stod(arguments[6]));
}
