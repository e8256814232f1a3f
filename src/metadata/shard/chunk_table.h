// The chunks of a range or a tail. These tables are most of a shard's memory.
#pragma once

#include <boost/iterator/iterator_facade.hpp>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "base/hash_map.h"
#include "chunk/failure_domain_map.h"
#include "protocol/map_types.h"

namespace caldera {

// Chunks, sorted by identifier, in 56 bytes each. Reads return copies.
class ChunkTable {
  class NodeDictionary;

 public:
  // A set of nodes in the form in which rows name them.
  class NodeFilter {
   public:
    explicit NodeFilter(const HashSet<NodeId>& nodes);

   private:
    friend class ChunkTable;

    std::shared_ptr<NodeDictionary> dictionary_;
    std::vector<uint8_t> is_excluded_;  // By code. Codes that are assigned later are not.
  };

  // Invalidated by any modification.
  class Iterator : public boost::iterator_facade<Iterator, const Chunk,
                                                 std::random_access_iterator_tag, Chunk> {
   public:
    Iterator() = default;
    Iterator(const ChunkTable* table, ptrdiff_t index) : table_(table), index_(index) {}

   private:
    friend class boost::iterator_core_access;

    Chunk dereference() const { return table_->decode_row(table_->rows_[index_]); }
    bool equal(const Iterator& other) const { return index_ == other.index_; }
    void increment() { ++index_; }
    void decrement() { --index_; }
    void advance(ptrdiff_t count) { index_ += count; }
    ptrdiff_t distance_to(const Iterator& other) const { return other.index_ - index_; }

    const ChunkTable* table_ = nullptr;
    ptrdiff_t index_ = 0;
  };

  Iterator begin() const { return {this, 0}; }
  Iterator end() const { return {this, std::ssize(rows_)}; }
  size_t size() const { return rows_.size(); }
  bool empty() const { return rows_.empty(); }

  std::optional<Chunk> find(ObjectId id) const;

  // Returns the chunks that have a fragment on `node`, without decoding the others.
  std::vector<Chunk> find_on_node(NodeId node) const;

  // Returns the chunks that have a missing fragment or one on a node of `filter`, without decoding
  // the others. It may include chunks on nodes that no table knew when `filter` was made.
  std::vector<Chunk> find_affected(const NodeFilter& filter) const;

  // Requires that `chunk.id` is absent.
  void insert(const Chunk& chunk);

  // Both require that the identifiers are present. erase() makes one pass over the table.
  void replace(const Chunk& chunk);
  void erase(const std::set<ObjectId>& ids);

  // Totals over all chunks, page chunks included.
  uint64_t get_stored_block_count() const { return stored_block_count_; }
  uint64_t get_live_block_count() const { return live_block_count_; }
  uint64_t count_chunks_with_lost_rows() const { return lost_chunk_count_; }

  // Examines the chunks only after a change of the table or of the layout.
  Exposure get_exposure(const FailureDomainMap& domains) const;

 private:
  struct Row {
    ObjectId id;
    Version version;
    std::array<uint16_t, kFragmentCount> node_codes = {};
    uint16_t block_count = 0;
    uint16_t live_block_count = 0;
    FragmentMask missing_fragments = 0;
    uint8_t relocation_count = 0;
    ObjectLayout layout = {};
    bool has_lost_rows = false;
    bool has_overrides = false;
  };
  static_assert(sizeof(Row) == 56 && kMaxChunkBlockCount <= UINT16_MAX);

  // A fragment that has another name than its chunk, or whose node has no code.
  struct FragmentOverride {
    ObjectId chunk;
    ObjectId object;
    NodeId node;
    uint32_t index = 0;
  };

  // Also adds the overrides of `chunk`.
  Row encode_row(const Chunk& chunk);
  Chunk decode_row(const Row& row) const;

  std::vector<Row> rows_;
  std::vector<FragmentOverride> overrides_;  // Sorted by chunk.
  std::shared_ptr<NodeDictionary> nodes_;    // Null until the first insertion.
  uint64_t stored_block_count_ = 0;
  uint64_t live_block_count_ = 0;
  uint64_t lost_chunk_count_ = 0;
  mutable Exposure exposure_;
  mutable std::optional<uint64_t> exposure_layout_hash_;  // For which `exposure_` is valid.
};

}  // namespace caldera
