// An offline model of cleaning with exact live counts, and with jobs that take no time or space.
// For each case of bench/production-ratios and each score, it prints the disk bytes for each user
// byte.
//
//   clang++-19 -std=c++23 -O2 bench/compaction_model.cc -o compaction_model
//   ./compaction_model [RESERVED_FRACTION [GENERATION_COUNT]]
#include <algorithm>
#include <array>
#include <cmath>
#include <cstdio>
#include <map>
#include <random>
#include <set>
#include <string>
#include <vector>

namespace {

constexpr int kBlockCount = 1 << 18;
constexpr size_t kChunkBlockCount = 512;
constexpr size_t kBufferBlockCount = kBlockCount / 200;
constexpr int kDailyWriteCount = kBlockCount * 15 / 100;
constexpr int kDayCount = 30;  // The second half is measured.
constexpr double kCodingFactor = 11.0 / 8;
constexpr double kOverheadBytes = 0.25;  // Maps, Raft and padding.

struct Case {
  const char* name;
  double live_fraction;
  double zipf_exponent;
  int retained_night_count = 0;
};

constexpr std::array kCases{Case{"zipf-70", 0.7, 0.99}, Case{"uniform-70", 0.7, 0},
                            Case{"zipf-85", 0.85, 0.99}, Case{"uniform-85", 0.85, 0},
                            Case{"month", 0.55, 0.99, 7}};

struct Score {
  const char* name;
  double (*compute)(double gain, double age);
};

constexpr std::array kScores{
    Score{"greedy", [](double gain, double) { return gain; }},
    Score{"cost_benefit", [](double gain, double age) { return gain * age; }},
    Score{"decay", [](double gain, double age) { return (gain / std::log1p(gain) - 1) * age; }}};

class Model {
 public:
  Model(Case workload, Score score, double reserved_fraction, int generation_count)
      : workload_(workload),
        score_(score),
        capacity_(kBlockCount / workload.live_fraction * (1 - reserved_fraction)),
        generation_count_(generation_count) {
    std::ranges::generate(head_, [&] { return store_new_block(); });
  }

  double measure_amplification() {
    std::vector<double> weights;
    for (int rank = 1; rank <= kBlockCount; ++rank) {
      weights.push_back(std::pow(rank, -workload_.zipf_exponent));
    }
    std::discrete_distribution<unsigned> ranks(weights.begin(), weights.end());
    std::mt19937_64 random(1);
    for (day_ = 1; day_ <= kDayCount; ++day_) {
      appended_count_ = day_ == kDayCount / 2 + 1 ? 0 : appended_count_;
      std::ranges::for_each(expiring_blocks_[day_], [&](int id) { release_block(id); });
      for (int count = 0; count < kDailyWriteCount; ++count) {
        buffer_.insert(ranks(random) * 324'019 % kBlockCount);
        if (buffer_.size() == kBufferBlockCount) {
          destage_buffer();
        }
      }
    }
    return kCodingFactor * (1 + appended_count_ / (kDayCount / 2.0 * kDailyWriteCount)) +
           kOverheadBytes;
  }

 private:
  static constexpr int kSnapshotOnly = -1;  // Other streams are generations, from 0.

  struct Block {
    int chunk = 0;  // -1: dead.
    int day = 0;
    bool is_snapshot_only = false;
  };

  struct Chunk {
    std::vector<int> blocks;
    int live_count = 0;
    int stream = 0;
    size_t clock = 0;  // The size of `blocks_` when it was last extended.
  };

  int store_new_block() {
    blocks_.push_back({.day = day_});
    append_block(blocks_.size() - 1, 0);
    return blocks_.size() - 1;
  }

  void append_block(int id, int stream) {
    int& open_chunk = open_chunks_[stream];
    if (!chunks_.contains(open_chunk) || chunks_[open_chunk].blocks.size() == kChunkBlockCount) {
      chunks_[open_chunk = ++last_chunk_].stream = stream;
    }
    Chunk& chunk = chunks_[blocks_[id].chunk = open_chunk];
    chunk.blocks.push_back(id);
    chunk.clock = blocks_.size();
    ++chunk.live_count;
    ++stored_count_;
    ++appended_count_;
  }

  void release_block(int id) {
    --chunks_[blocks_[id].chunk].live_count;
    blocks_[id].chunk = -1;
  }

  void destage_buffer() {
    for (const unsigned address : buffer_) {
      if (const int id = head_[address];
          workload_.retained_night_count > 0 && blocks_[id].day < day_) {
        blocks_[id].is_snapshot_only = true;
        expiring_blocks_[day_ + workload_.retained_night_count].push_back(id);
      } else {
        release_block(id);
      }
      head_[address] = store_new_block();
      while (stored_count_ > capacity_) {
        clean_best_chunk();
      }
    }
    buffer_.clear();
  }

  void clean_best_chunk() {
    const auto best = std::ranges::max_element(chunks_, {}, [&](const auto& entry) {
      const Chunk& chunk = entry.second;
      const double gain = (chunk.blocks.size() - chunk.live_count) / (chunk.live_count + 1e-9);
      return gain > 0 ? score_.compute(gain, blocks_.size() - chunk.clock) : 0;
    });
    const Chunk victim = std::move(chunks_.extract(best).mapped());
    stored_count_ -= victim.blocks.size();
    const int generation = std::clamp(victim.stream + 1, 1, generation_count_);
    for (const int id : victim.blocks) {
      if (blocks_[id].chunk >= 0) {
        append_block(id, blocks_[id].is_snapshot_only ? kSnapshotOnly : generation);
      }
    }
  }

  Case workload_;
  Score score_;
  double capacity_;
  int generation_count_;
  int day_ = 0;
  int last_chunk_ = 0;
  double stored_count_ = 0;
  double appended_count_ = 0;
  std::vector<Block> blocks_;  // Every version that was destaged.
  std::vector<int> head_ = std::vector<int>(kBlockCount);
  std::set<unsigned> buffer_;
  std::map<int, Chunk> chunks_;
  std::map<int, int> open_chunks_;                   // By stream.
  std::map<int, std::vector<int>> expiring_blocks_;  // By day.
};

}  // namespace

int main(int argument_count, char** arguments) {
  const double reserved_fraction = argument_count > 1 ? std::stod(arguments[1]) : 0.04;
  const int generation_count = argument_count > 2 ? std::stoi(arguments[2]) : 2;
  if (reserved_fraction < 0 || reserved_fraction > 0.12 || generation_count < 1) {
    std::fputs("RESERVED_FRACTION must be in [0, 0.12], and GENERATION_COUNT positive\n", stderr);
    return 2;
  }
  for (const Case& workload : kCases) {
    std::printf("%s:", workload.name);
    for (const Score& score : kScores) {
      std::printf(
          " %s=%.2f", score.name,
          Model(workload, score, reserved_fraction, generation_count).measure_amplification());
    }
    std::puts("");
  }
}
