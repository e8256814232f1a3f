#pragma once

#include <memory>

#include "backup/object_store.h"
#include "backup/s3_client.h"

namespace caldera::backup {

// Returns the objects below the prefix `address`.
std::shared_ptr<ObjectStore> make_s3_store(S3Options options, S3Address address);

}  // namespace caldera::backup
