#pragma once

#include <sys/uio.h>

#include <algorithm>
#include <climits>

#include "base/buffer.h"

namespace caldera::uring {

// Describes as many of `buffers` as one system call accepts.
template <typename Buffers, typename Vectors>
void fill_io_vectors(const Buffers& buffers, Vectors& vectors) {
  vectors.clear();
  for (size_t index = 0; index < std::min<size_t>(buffers.size(), IOV_MAX); ++index) {
    vectors.push_back({buffers[index].data(), buffers[index].size()});
  }
}

// Removes the first `byte_count` bytes of `buffers`, which a system call has transferred.
template <typename Buffers>
void remove_transferred_bytes(Buffers& buffers, size_t byte_count) {
  auto position = buffers.begin();
  for (; position != buffers.end() && position->size() <= byte_count; ++position) {
    byte_count -= position->size();
  }
  if (byte_count > 0) {
    *position = position->get_slice(byte_count, position->size() - byte_count);
  }
  buffers.erase(buffers.begin(), position);
}

}  // namespace caldera::uring
