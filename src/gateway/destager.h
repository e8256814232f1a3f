#pragma once

#include <array>
#include <list>
#include <memory>
#include <vector>

#include "blockmap/tail_prefix.h"
#include "chunk/io_job.h"
#include "gateway/attachment_lease.h"
#include "gateway/buffer_budget.h"
#include "gateway/options.h"

namespace caldera {

// Keeps the tails of a gateway's volumes within its BufferBudget. It destages as late as that
// allows, because a block that is overwritten first is never destaged.
class Destager {
 public:
  Destager(MapContext& context, IoJobRunner run_job, const GatewayOptions& options);

  // Destages `lease` until it ends.
  void add_lease(std::shared_ptr<AttachmentLease> lease);

  // Whether `lease` may start a write. A volume with a small tail always may, so that a busy volume
  // cannot starve it.
  bool has_capacity(const AttachmentLease& lease) const;

  // Returns how long `lease` should delay a write for which it has capacity.
  Duration get_write_delay(const AttachmentLease& lease);

  // Call for each submitted write, with the entries that it adds and its blocks of data.
  void record_write(AttachmentLease& lease, uint64_t entry_count, uint64_t block_count);

  // Whether `lease` may write zeros without capacity, because destages fail or wait. Zeros need
  // neither the buffer nor storage nodes, and shrink a destage that lacks space.
  bool has_reserve_for_zeros(const AttachmentLease& lease) const;

  // Resumes when has_capacity() or is_out_of_space() may have changed.
  WaitQueue::Awaiter wait_for_capacity(const std::shared_ptr<AttachmentLease>& lease);

  // Whether the last destage failed for lack of space, or small tails need the remaining space.
  bool is_out_of_space() const { return is_out_of_space_ || lacks_space_for_padding_; }

  struct Success {
    Instant append_time;  // Of the oldest destaged entry.
    Instant end_time;
  };

  // The last destage that released journal space.
  Success get_last_success() const { return last_success_; }

  // Call after a commit to `lease`. Starts a destage if a budget is nearly used.
  void check_budgets(const AttachmentLease& lease);

  // Destages every tail, which frees the journal's space.
  void request_all();

 private:
  struct Entry {
    std::shared_ptr<AttachmentLease> lease;
    bool is_running = false;
    TailUsage prefix_usage;  // These two are of the running destage.
    Instant start_time;
    Instant retry_time;
  };

  // The result of a scan of all entries. With thousands of them, it serves many destages.
  struct Ranking {
    std::vector<std::pair<double, Entry*>> candidates;  // The highest priority last.
    Instant next_scan_time;
  };

  bool has_small_tail(const AttachmentLease& lease) const;
  bool may_use_quiet_reserve(const AttachmentLease& lease) const;
  void update_quiet_limit();
  size_t choose_prefix_length(const Tail& tail, bool is_due) const;
  TailUsage estimate_prefix_usage(const Tail& tail, size_t entry_count) const;
  uint32_t get_max_block_count() const;
  void update_budgets();
  bool is_due(const AttachmentLease& lease, Instant now) const;
  double get_priority(const Entry& entry, bool is_under_pressure, Instant now) const;
  bool is_session_stalled(const AttachmentLease& lease) const;
  void count_running_destages();
  bool may_start_destage() const;
  bool needs_another_destage() const;
  Ranking& get_ranking(bool is_under_pressure, Instant now);
  void rank_entries(bool is_under_pressure, Instant now);
  Entry* take_best_entry(bool is_under_pressure, Instant now);
  void wake_throttled_writes();
  void start_destages();
  Task<> run_destage(Entry& entry);
  Task<> run_timer();

  MapContext& context_;
  IoJobRunner run_job_;
  DestageOptions options_;
  BufferBudget budget_;
  WritePacer pacer_;
  uint64_t read_cache_size_;
  uint64_t admitted_entry_count_ = 0;
  uint64_t decayed_entry_count_ = 0;  // `admitted_entry_count_` at the last update_quiet_limit().
  double quiet_entry_limit_ = 0;      // For AttachmentLease::recent_entry_count.
  uint64_t reserve_entry_count_ = 0;  // Admitted since the fill has reached kMaxQuietFill.
  std::list<Entry> entries_;
  std::vector<const Entry*> running_entries_;
  // These three cover those whose session has a read lease. The others may wait for their shard
  // without a limit.
  size_t running_count_ = 0;
  TailUsage running_usage_;
  double running_weight_ = 0;  // See count_running_destages().
  bool has_last_destage_failed_ = false;
  bool is_out_of_space_ = false;
  // A destage is a segment's only repair. So small tails are destaged before client data takes the
  // space of their chunks.
  bool lacks_space_for_padding_ = false;
  // In both cases, writes of any gateway may be waiting for the garbage of these tails.
  bool hides_much_garbage_ = false;
  bool is_at_live_limit_ = false;
  uint64_t fitting_block_count_ = kMaxChunkBlockCount;  // Lower after a lack of space.
  Success last_success_;
  Instant next_pressure_scan_time_;
  Instant next_deferrable_time_;     // See is_due().
  std::array<Ranking, 3> rankings_;  // See get_ranking().
  std::vector<std::weak_ptr<AttachmentLease>> waiting_leases_;
  Callback start_callback_{[this] { start_destages(); }};
  Callback pacing_callback_{[this] { start_destages(); }};
  TaskScope destages_;
  TaskScope timer_;
};

}  // namespace caldera
