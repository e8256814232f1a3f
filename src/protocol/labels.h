// The key-value pairs that users attach to a volume.
#pragma once

#include <map>
#include <string>

#include "base/result.h"
#include "protocol/volume.pb.h"

namespace caldera {

using Labels = std::map<std::string, std::string>;
using LabelMessages = google::protobuf::RepeatedPtrField<proto::Label>;

inline constexpr size_t kMaxLabelCount = 32;
inline constexpr size_t kMaxLabelsSize = 1024;  // Of all keys and values together, in bytes.

// A key has ASCII letters, digits and "_.-/:", and a value is UTF-8 without control characters.
// Fails with kInvalidArgument.
Status validate_labels(const Labels& labels);

Labels decode_labels(const LabelMessages& messages);
LabelMessages encode_labels(const Labels& labels);

}  // namespace caldera
