#include "gateway/write_queue.h"

#include <algorithm>

#include "base/prefetch.h"
#include "gateway/block_write.h"

namespace caldera {
namespace {

constexpr uint32_t kMaxSparseFlowBlockCount = 4;
constexpr Duration kActivityPeriod = 25ms;

// Removes the oldest writes of `flow`: at least one, and until they have `block_quota` blocks.
void take_writes(WriteQueue::Flow& flow, uint64_t block_quota, WriteGroup& group) {
  group.lease = flow.writes.front()->lease.get();
  auto position = flow.writes.begin();
  do {
    group.add_write(**position++);
  } while (position != flow.writes.end() && group.entry_count < block_quota);
  flow.writes.erase(flow.writes.begin(), position);
  flow.block_count -= group.entry_count;
}

}  // namespace

void WriteQueue::add_write(BlockWrite& write) {
  CALDERA_ASSERT(write.entry_count == write.block_count);
  if (flows_.empty()) {
    start_time_ = get_cached_time();
  }
  Flow& flow = write.lease->journal_flow;
  if (flow.writes.empty()) {
    flows_.push_back(&flow);
    record_activity(flow);
  }
  flow.writes.push_back(&write);
  flow.block_count += write.block_count;
  block_count_ += write.block_count;
}

void WriteQueue::record_activity(Flow& flow) {
  if (const Instant now = get_cached_time(); now >= period_end_time_) {
    previous_period_flow_count_ = now < period_end_time_ + kActivityPeriod ? period_flow_count_ : 0;
    period_flow_count_ = 0;
    period_end_time_ = now + kActivityPeriod;
  }
  if (std::exchange(flow.activity_period_end_time, period_end_time_) != period_end_time_) {
    ++period_flow_count_;
  }
}

std::vector<WriteGroup> WriteQueue::take_groups(uint32_t max_block_count) {
  const bool takes_all = block_count_ <= max_block_count;
  if (takes_all) {
    for (const Flow* const flow : flows_) {
      for (const BlockWrite* const write : flow->writes) {
        prefetch_object(*write);
      }
    }
  } else {
    // Sparse flows get at most half of the batch, so they cannot starve the others.
    uint32_t sparse_block_count = 0;
    for (auto flow = flows_.begin(), sparse_end = flow;
         flow != flows_.end() && sparse_block_count < max_block_count / 2; ++flow) {
      if ((*flow)->block_count <= kMaxSparseFlowBlockCount &&
          sparse_block_count + (*flow)->block_count <= max_block_count / 2) {
        sparse_block_count += (*flow)->block_count;
        std::rotate(sparse_end++, flow, flow + 1);
      }
    }
  }
  std::vector<WriteGroup> groups;
  groups.reserve(std::min<size_t>(flows_.size(), max_block_count));
  uint64_t taken_count = 0;
  while (groups.size() < flows_.size() && taken_count < max_block_count) {
    Flow& flow = *flows_[groups.size()];
    const size_t share_count = takes_all ? 1 : flows_.size() - groups.size();
    take_writes(flow, (max_block_count - taken_count) / share_count, groups.emplace_back());
    taken_count += groups.back().entry_count;
  }
  block_count_ -= taken_count;
  std::ranges::rotate(flows_, flows_.begin() + std::ssize(groups));
  std::erase_if(flows_, [](const Flow* flow) { return flow->writes.empty(); });
  start_time_ = get_cached_time();
  CALDERA_ASSERT(flows_.empty() == (block_count_ == 0));
  return groups;
}

}  // namespace caldera
