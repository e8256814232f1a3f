// Creates a volume from an image. The deadline of the Context limits each metadata step and each
// stall of the transfer.
#pragma once

#include "management/transfer.h"
#include "runtime/tls_starter.h"

namespace caldera::management {

class ImageSource {
 public:
  struct Extent {
    uint64_t offset = 0;
    Buffer data;              // At most kMaxTransferSize bytes.
    bool is_skipped = false;  // It has no data, but is not the end.
  };

  virtual ~ImageSource() = default;

  virtual uint64_t get_size() const = 0;

  // Precedes each read_next_extent(), for a source that does not block.
  virtual Task<Status> wait_for_extent() { co_return Status(); }

  // Returns disjoint extents in any order, and then one without data. All other bytes are zero. An
  // extent may pad the image with zeros to kVolumeSizeAlignment. An error invalidates all of them.
  virtual Result<Extent> read_next_extent() = 0;

  // After the last extent, checks a further part of the source for changes, and returns whether any
  // part is left. A source with its own checksums needs no such pass.
  virtual Result<bool> verify_next_extent() { return false; }
};

// Returns the offset of the first block of `data` from `offset` on that is all zeros if `is_zero`,
// and otherwise of the first that is not. Returns the size if there is none.
size_t find_block(ByteSpan data, size_t offset, bool is_zero);

// Creates the volume `name` from `image`, through a gateway that `nbd_network` reaches, with
// `start_tls` if it requires TLS. Blocks of zeros use no space. The size is rounded up to
// kVolumeSizeAlignment. Returns the bytes written.
//
// The volume is called import-* until it is complete, and a failed transfer deletes it. If that is
// impossible, the next import of `name` does.
Task<Result<uint64_t>> import_image(Context context, Network& nbd_network, TlsStarter start_tls,
                                    ImageSource& image, std::string name,
                                    Interruption interruption);

}  // namespace caldera::management
