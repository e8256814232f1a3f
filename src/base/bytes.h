// Views of bytes, and conversion between bytes and fixed-layout records.
#pragma once

#include <bit>
#include <cstddef>
#include <cstring>
#include <ranges>
#include <span>
#include <string>
#include <string_view>
#include <type_traits>
#include <vector>

#include "base/assert.h"
#include "base/result.h"

namespace caldera {

static_assert(std::endian::native == std::endian::little, "records are stored in host byte order");

using ByteSpan = std::span<const std::byte>;
using MutableByteSpan = std::span<std::byte>;

// A type without padding whose object representation is its disk or wire format.
template <typename T>
concept Record = std::is_trivially_copyable_v<T> && std::has_unique_object_representations_v<T>;

inline ByteSpan to_bytes(std::string_view text) { return std::as_bytes(std::span(text)); }

inline std::string_view to_string_view(ByteSpan bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

template <Record T>
ByteSpan get_record_bytes(const T& record) {
  return std::as_bytes(std::span(&record, 1));
}

// Copies `source` to the start of `destination`, which must be large enough.
inline void copy_bytes(ByteSpan source, MutableByteSpan destination) {
  CALDERA_ASSERT(source.size() <= destination.size());
  if (!source.empty()) {
    std::memcpy(destination.data(), source.data(), source.size());
  }
}

// Returns the record at the start of `bytes`, which must be large enough.
template <Record T>
T load_record(ByteSpan bytes) {
  CALDERA_ASSERT(bytes.size() >= sizeof(T));
  T record;
  std::memcpy(&record, bytes.data(), sizeof(T));
  return record;
}

template <Record T>
void append_record(std::string& output, const T& record) {
  output.append(to_string_view(get_record_bytes(record)));
}

// Returns the concatenated bytes of `records`.
template <std::ranges::contiguous_range Records>
  requires Record<std::ranges::range_value_t<Records>>
std::string encode_records(const Records& records) {
  return std::string(to_string_view(std::as_bytes(std::span(records))));
}

// Parses concatenated records. Fails with kCorrupt if `bytes` ends inside a record.
template <Record T>
Result<std::vector<T>> parse_records(std::string_view bytes) {
  if (bytes.size() % sizeof(T) != 0) {
    return make_error(ErrorCode::kCorrupt, "length {} is not a multiple of record size {}",
                      bytes.size(), sizeof(T));
  }
  std::vector<T> records(bytes.size() / sizeof(T));
  copy_bytes(to_bytes(bytes), std::as_writable_bytes(std::span(records)));
  return records;
}

}  // namespace caldera
