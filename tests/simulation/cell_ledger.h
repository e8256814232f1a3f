#pragma once

#include <functional>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "protocol/map_types.h"
#include "support/simulator.h"

namespace caldera::simulation {

// Records which cells of which stripes each host stores, and which of them the injected faults have
// removed. Its inputs are the RPC traffic and the fault injector, so it does not depend on what
// nodes and shards report as missing, and a cell that a node deletes by itself still counts as
// intact. In doubt it counts a cell as removed.
//
// A row is one codeword: a block of a segment, or a row of a chunk. A cell is one fragment's part
// of a row.
class CellLedger {
 public:
  static constexpr Instant kNever = Instant::max();

  struct Cell {
    bool is_destroyed() const { return destruction_time != kNever; }
    Instant get_removal_time() const { return std::min(destruction_time, unmount_time); }
    bool is_removed() const { return get_removal_time() != kNever; }

    std::string host;
    uint32_t fragment_index = 0;
    std::string bytes;
    Instant durable_time = kNever;    // When its writer received the acknowledgement.
    Instant reference_time = kNever;  // When a shard first confirmed a reference to it.
    Instant destruction_time = kNever;
    Instant unmount_time = kNever;  // Set while its disk is replaced by one that lacks it.
    bool is_damage_latent = false;  // Only a read of the cell detects its destruction.
    bool is_released = false;       // It is garbage, or a repair has replaced it.
    uint32_t pending_write_count = 0;
  };

  // The cells live as long as the ledger. A row has several cells for one fragment index while it
  // is unknown which of them the shard references.
  using CellList = std::vector<Cell*>;

  struct Stripe {
    bool is_chunk = false;
    bool is_released = false;
    std::vector<CellList> rows;
  };

  explicit CellLedger(const Simulator& simulator) : simulator_(simulator) {}

  // The RPC traffic. Each result of a begin_ method must be passed to end_write().
  CellList begin_append(std::string_view host, const FragmentId& id, uint32_t offset,
                        std::string_view data);
  CellList begin_put(std::string_view host, const FragmentId& id, uint32_t seed,
                     std::string_view data);
  void end_write(const CellList& cells, bool is_durable);
  void record_reference(const FragmentId& id, uint64_t length);
  void record_garbage(const FragmentId& id);

  // Returns the cells of `host` that a copy of its disk from `image_time` may lack.
  CellList list_host_cells(std::string_view host, Instant image_time = Instant::min()) const;
  // Returns the chunk cells of `host` in `length` bytes at `offset` of a disk page.
  CellList find_page_cells(std::string_view host, std::string_view page, uint32_t offset,
                           uint32_t length);
  // Returns the cells of `host` that the log batch `batch` holds or locates.
  CellList find_batch_cells(std::string_view host, std::string_view batch);
  // Returns the stripes that are not known to be garbage, with the cells that they may reference.
  std::vector<Stripe> list_stripes() const;

  // Whether a shard has referenced a cell that was stored after `time`.
  bool has_commit_since(Instant time) const;
  // Whether every row keeps 8 cells if `cells` are destroyed.
  bool is_recoverable_without(const CellList& cells) const;

  // The injected faults.
  void destroy_cells(const CellList& cells, bool is_latent);
  // Applies to the cells that `host` receives until forget_faults().
  void destroy_future_cells(const std::string& host) { unreliable_hosts_.insert(host); }
  void unmount_cells(const CellList& cells);
  void remount_cells(std::string_view host);
  // Declares that the cluster has full redundancy again.
  void forget_faults();

  // Without this call the faults are within the fault model, and no row counts as lost.
  void permit_loss() { is_loss_permitted_ = true; }
  // Whether a row has had fewer than 8 cells on mounted disks since forget_faults().
  bool has_had_unreadable_row() const { return !unreadable_rows_.empty(); }
  // Returns the data blocks of those rows.
  std::set<std::string> list_unreadable_blocks() const { return list_blocks(unreadable_rows_); }
  // Whether the faults have destroyed more than 3 cells of a row.
  bool has_lost_rows() const { return !lost_rows_.empty(); }
  // Returns the data blocks of those rows.
  std::set<std::string> list_lost_blocks() const { return list_blocks(lost_rows_); }

 private:
  using StripeId = std::pair<ShardId, ObjectId>;
  using RowSet = std::set<std::pair<StripeId, size_t>>;

  struct Fragment {
    bool is_stored_on(std::string_view host) const {
      return !stripe->is_released && cells.begin()->second.host == host;
    }

    Stripe* stripe = nullptr;
    std::map<uint32_t, Cell> cells;  // By row index.
  };

  CellList begin_write(std::string_view host, const FragmentId& id, Stripe& stripe,
                       uint32_t first_row, std::string_view data);
  static void release_fragment(Fragment& fragment);
  void record_unreadable_rows();
  std::set<std::string> list_blocks(const RowSet& rows) const;

  const Simulator& simulator_;
  std::map<StripeId, Stripe> stripes_;
  std::map<FragmentId, Fragment> fragments_;
  std::map<std::pair<const Stripe*, uint32_t>, std::vector<Fragment*>> copies_;  // Oldest first.
  // By shard, fragment index and fragment seed.
  std::map<std::tuple<ShardId, uint32_t, uint32_t>, ObjectId> chunks_by_seed_;
  std::set<std::string, std::less<>> unreliable_hosts_;
  RowSet lost_rows_;
  RowSet unreadable_rows_;
  bool is_loss_permitted_ = false;
};

// Returns the number of fragment indexes for which a cell of `row` satisfies `predicate`.
uint32_t count_fragment_indexes(const CellLedger::CellList& row,
                                const std::function<bool(const CellLedger::Cell&)>& predicate);

}  // namespace caldera::simulation
