// Copies raw disk images into and out of the cluster. The deadline of a Context limits each
// metadata step, and not the transfer.
#pragma once

#include <cstdint>
#include <string>

#include "management/context.h"
#include "runtime/tls_starter.h"

namespace caldera::management {

// A raw image, which may be sparse.
class Image {
 public:
  virtual ~Image() = default;

  virtual uint64_t get_size() const = 0;

  // Returns the first offset from `offset` on that may have data, or get_size().
  virtual uint64_t find_data(uint64_t offset) = 0;

  // Returns the end of the data at `offset`: the start of the next hole, or get_size().
  virtual uint64_t find_hole(uint64_t offset) = 0;

  // Bytes past the end read as zeros.
  virtual Status read(uint64_t offset, MutableByteSpan destination) = 0;

  virtual Status resize(uint64_t size_bytes) = 0;
  virtual Status write(uint64_t offset, ByteSpan data) = 0;

  // Reports that the transfer has reached `offset`.
  virtual void report_progress(uint64_t offset) = 0;
};

// Creates the volume `name` from `image`, through a gateway that `nbd_network` reaches, with
// `start_tls` if it requires TLS. Blocks of zeros use no space. The size is rounded up to
// kVolumeSizeAlignment. Returns the bytes written. The volume is called import-* until it is
// complete, and a failed transfer deletes it.
Task<Result<uint64_t>> import_image(Context context, Network& nbd_network, TlsStarter start_tls,
                                    Image& image, std::string name);

// Writes `source`, a VOLUME or VOLUME@SNAPSHOT, to the empty `image`, and skips unallocated ranges.
// A volume is read through a temporary snapshot. Returns the bytes written.
Task<Result<uint64_t>> export_image(Context context, std::string source, Image& image);

}  // namespace caldera::management
