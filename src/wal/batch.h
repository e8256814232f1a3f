// A batch is the unit of group commit: a header and records, padded to whole pages.
#pragma once

#include <vector>

#include "base/buffer.h"
#include "base/result.h"
#include "wal/zone_table.h"

namespace caldera::wal {

struct BatchHeader {
  uint64_t nonce = 0;  // The superblock's secret, which data from clients cannot imitate.
  LogPosition position = 0;
  uint32_t length = 0;    // Of the header and the records.
  uint32_t checksum = 0;  // Of the records, continued over the fields above.
};
static_assert(sizeof(BatchHeader) == 24);

enum class RecordType : uint32_t { kPayload = 1, kZone = 2, kSummary = 3 };

struct RecordHeader {
  uint32_t length = 0;  // Of the payload.
  RecordType type = RecordType::kPayload;
};

inline constexpr uint64_t kFirstPayloadOffset = sizeof(BatchHeader) + sizeof(RecordHeader);

struct SealedBatch {
  LogPosition position = 0;
  BufferChain pages;
};

class BatchBuilder {
 public:
  // The first `expected_length` bytes of the batch are contiguous in memory.
  explicit BatchBuilder(LogPosition position, uint64_t expected_length = 0);

  // Returns the position of the payload, which is the concatenation of `parts` and `bulk_data`.
  LogPosition add_record(RecordType type, std::span<const ByteSpan> parts, ByteSpan bulk_data = {});

  LogPosition get_end() const { return position_ + length_; }

  SealedBatch seal(uint64_t nonce) &&;

 private:
  void append_bytes(ByteSpan bytes);

  LogPosition position_;
  uint32_t length_ = 0;
  BufferChain buffers_;
  MutableByteSpan unused_;  // The rest of the last buffer.
};

struct ParsedRecord {
  RecordType type;
  uint32_t payload_offset;  // Within the batch.
  ByteSpan payload;
};

struct ParsedBatch {
  LogPosition position = 0;
  Buffer bytes;
  std::vector<ParsedRecord> records;  // They point into `bytes`.
  bool is_verified = true;            // Otherwise records may be missing, or have bad sectors.
};

uint64_t get_payload_size(std::span<const ByteSpan> parts);

// Whether `header` was written for `position` under `nonce`.
bool is_batch_header(const BatchHeader& header, uint64_t nonce, LogPosition position);

// Returns the checksum that `batch` would have with `header` instead of its own.
uint32_t compute_batch_checksum(const BatchHeader& header, ByteSpan batch);

// Returns the records of `batch` up to the first one that exceeds it.
std::vector<ParsedRecord> split_records(ByteSpan batch);

// Splits an intact batch. Fails with kCorrupt.
Result<ParsedBatch> parse_batch(LogPosition position, Buffer bytes);

}  // namespace caldera::wal
