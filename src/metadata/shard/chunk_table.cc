#include "metadata/shard/chunk_table.h"

#include <algorithm>

#include "base/hash_map.h"
#include "metadata/shard/dense_vector.h"

namespace caldera {

// Interns node identifiers as 16-bit codes, which never leave a table.
class ChunkTable::NodeDictionary {
 public:
  static constexpr uint16_t kNoCode = UINT16_MAX;

  // Returns the dictionary that the tables of this thread share.
  static std::shared_ptr<NodeDictionary> get_shared() {
    thread_local const auto dictionary = std::make_shared<NodeDictionary>();
    return dictionary;
  }

  uint16_t find_code(NodeId node) const {
    const auto position = codes_.find(node);
    return position == codes_.end() ? kNoCode : position->second;
  }

  // Returns kNoCode if `node` is new and the dictionary is full.
  uint16_t assign_code(NodeId node) {
    if (nodes_.size() < kNoCode && codes_.try_emplace(node, nodes_.size()).second) {
      nodes_.push_back(node);
    }
    return find_code(node);
  }

  size_t get_code_count() const { return nodes_.size(); }

  NodeId get_node(uint16_t code) const { return code == kNoCode ? NodeId() : nodes_[code]; }

 private:
  HashMap<NodeId, uint16_t> codes_;
  std::vector<NodeId> nodes_;
};

ChunkTable::NodeFilter::NodeFilter(const HashSet<NodeId>& nodes)
    : dictionary_(NodeDictionary::get_shared()), is_excluded_(NodeDictionary::kNoCode + 1) {
  std::fill_n(is_excluded_.begin(), dictionary_->get_code_count(), 1);
  for (const NodeId node : nodes) {
    is_excluded_[dictionary_->find_code(node)] = 0;
  }
}

std::optional<Chunk> ChunkTable::find(ObjectId id) const {
  const auto row = std::ranges::lower_bound(rows_, id, {}, &Row::id);
  return row != rows_.end() && row->id == id ? std::optional(decode_row(*row)) : std::nullopt;
}

std::vector<Chunk> ChunkTable::find_on_node(NodeId node) const {
  const uint16_t code = nodes_ ? nodes_->find_code(node) : NodeDictionary::kNoCode;
  std::vector<Chunk> chunks;
  for (const Row& row : rows_) {
    if (std::ranges::count(row.node_codes, code) != 0) {
      chunks.push_back(decode_row(row));
    }
  }
  // All nodes without a code match each other.
  std::erase_if(chunks,
                [&](const Chunk& chunk) { return std::ranges::count(chunk.placement, node) == 0; });
  return chunks;
}

std::vector<Chunk> ChunkTable::find_affected(const NodeFilter& filter) const {
  std::vector<Chunk> chunks;
  for (const Row& row : rows_) {
    uint8_t is_excluded = row.missing_fragments == 0 && nodes_ == filter.dictionary_ ? 1 : 0;
    for (const uint16_t code : row.node_codes) {
      is_excluded &= filter.is_excluded_[code];
    }
    if (is_excluded == 0) {
      chunks.push_back(decode_row(row));
    }
  }
  return chunks;
}

Exposure ChunkTable::get_exposure(const FailureDomainMap& domains) const {
  if (exposure_layout_hash_ != domains.get_layout_hash()) {
    exposure_layout_hash_ = domains.get_layout_hash();
    exposure_ = {};
    for (const Chunk& chunk : *this) {
      domains.add_exposure(chunk.placement, exposure_);
    }
  }
  return exposure_;
}

void ChunkTable::insert(const Chunk& chunk) {
  if (!nodes_) {
    nodes_ = NodeDictionary::get_shared();
  }
  stored_block_count_ += chunk.block_count;
  live_block_count_ += chunk.live_block_count;
  lost_chunk_count_ += chunk.has_lost_rows ? 1 : 0;
  insert_densely(rows_, std::ranges::lower_bound(rows_, chunk.id, {}, &Row::id), encode_row(chunk));
}

void ChunkTable::replace(const Chunk& chunk) {
  const auto row = std::ranges::lower_bound(rows_, chunk.id, {}, &Row::id);
  CALDERA_ASSERT(row != rows_.end() && row->id == chunk.id &&
                 row->block_count == chunk.block_count);
  live_block_count_ = live_block_count_ - row->live_block_count + chunk.live_block_count;
  lost_chunk_count_ =
      lost_chunk_count_ - (row->has_lost_rows ? 1 : 0) + (chunk.has_lost_rows ? 1 : 0);
  const auto previous =
      std::ranges::equal_range(overrides_, chunk.id, {}, &FragmentOverride::chunk);
  overrides_.erase(previous.begin(), previous.end());
  *row = encode_row(chunk);
}

void ChunkTable::erase(const std::set<ObjectId>& ids) {
  exposure_layout_hash_.reset();
  const size_t erased_count = std::erase_if(rows_, [&](const Row& row) {
    const bool is_erased = ids.contains(row.id);
    stored_block_count_ -= is_erased ? row.block_count : 0;
    live_block_count_ -= is_erased ? row.live_block_count : 0;
    lost_chunk_count_ -= is_erased && row.has_lost_rows ? 1 : 0;
    return is_erased;
  });
  CALDERA_ASSERT(erased_count == ids.size());
  std::erase_if(overrides_,
                [&](const FragmentOverride& fragment) { return ids.contains(fragment.chunk); });
  trim_capacity(rows_);
  trim_capacity(overrides_);
}

ChunkTable::Row ChunkTable::encode_row(const Chunk& chunk) {
  exposure_layout_hash_.reset();
  Row row{.id = chunk.id,
          .version = chunk.version,
          .block_count = static_cast<uint16_t>(chunk.block_count),
          .live_block_count = static_cast<uint16_t>(chunk.live_block_count),
          .missing_fragments = chunk.missing_fragments,
          .relocation_count = chunk.relocation_count,
          .layout = chunk.layout,
          .has_lost_rows = chunk.has_lost_rows};
  const auto add_override = [&](uint32_t index, ObjectId object) {
    insert_densely(overrides_,
                   std::ranges::upper_bound(overrides_, chunk.id, {}, &FragmentOverride::chunk),
                   {chunk.id, object, chunk.placement[index], index});
    row.has_overrides = true;
  };
  for (uint32_t index = 0; index < kFragmentCount; ++index) {
    row.node_codes[index] = nodes_->assign_code(chunk.placement[index]);
    if (row.node_codes[index] == NodeDictionary::kNoCode) {
      add_override(index, chunk.id);
    }
  }
  for (const Chunk::Replacement& replacement : chunk.replacements) {
    add_override(replacement.index, replacement.object);
  }
  return row;
}

Chunk ChunkTable::decode_row(const Row& row) const {
  Chunk chunk{.id = row.id,
              .block_count = row.block_count,
              .version = row.version,
              .live_block_count = row.live_block_count,
              .relocation_count = row.relocation_count,
              .missing_fragments = row.missing_fragments,
              .layout = row.layout,
              .has_lost_rows = row.has_lost_rows};
  std::ranges::transform(row.node_codes, chunk.placement.begin(),
                         [&](uint16_t code) { return nodes_->get_node(code); });
  if (!row.has_overrides) {
    return chunk;
  }
  for (const FragmentOverride& fragment :
       std::ranges::equal_range(overrides_, row.id, {}, &FragmentOverride::chunk)) {
    chunk.placement[fragment.index] = fragment.node;
    if (fragment.object != chunk.id) {
      chunk.replacements.push_back({fragment.index, fragment.object});
    }
  }
  return chunk;
}

}  // namespace caldera
