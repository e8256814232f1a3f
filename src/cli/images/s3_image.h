// Raw images as plain S3 objects, which other tools can read and write.
#pragma once

#include "backup/s3_client.h"
#include "cli/images/image_stream.h"

namespace caldera::cli {

struct S3Image {
  uint64_t size_bytes = 0;
  StreamImageReader::ReadFunction read;  // It fails if the object is replaced.
};

Result<S3Image> open_s3_image(const backup::S3Options& options, const S3Address& address);

// The object appears at commit(), and never replaces another.
Result<std::unique_ptr<OutputStream>> create_s3_image(const backup::S3Options& options,
                                                      const S3Address& address,
                                                      uint64_t size_bytes);

}  // namespace caldera::cli
