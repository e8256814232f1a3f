#include "protocol/labels.h"

#include <google/protobuf/stubs/common.h>

#include <algorithm>
#include <boost/algorithm/string/classification.hpp>
#include <locale>

namespace caldera {
namespace {

Status validate_label(const std::string& key, const std::string& value) {
  const std::locale& locale = std::locale::classic();
  if (key.empty() ||
      !std::ranges::all_of(key, boost::is_alnum(locale) || boost::is_any_of("_.-/:"))) {
    return make_error(ErrorCode::kInvalidArgument,
                      "invalid label key {:?}: expected ASCII letters, digits and '_.-/:'", key);
  }
  if (!google::protobuf::internal::IsStructurallyValidUTF8(value) ||
      std::ranges::any_of(value, boost::is_cntrl(locale))) {
    return make_error(ErrorCode::kInvalidArgument,
                      "label '{}' has the value {:?}, expected UTF-8 without control characters",
                      key, value);
  }
  return {};
}

}  // namespace

Status validate_labels(const Labels& labels) {
  size_t size_bytes = 0;
  for (const auto& [key, value] : labels) {
    RETURN_IF_ERROR(validate_label(key, value));
    size_bytes += key.size() + value.size();
  }
  if (labels.size() > kMaxLabelCount || size_bytes > kMaxLabelsSize) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{} labels with {} bytes exceed the limit of {} labels with {} bytes",
                      labels.size(), size_bytes, kMaxLabelCount, kMaxLabelsSize);
  }
  return {};
}

Labels decode_labels(const LabelMessages& messages) {
  Labels labels;
  for (const proto::Label& message : messages) {
    labels[message.key()] = message.value();
  }
  return labels;
}

LabelMessages encode_labels(const Labels& labels) {
  LabelMessages messages;
  for (const auto& [key, value] : labels) {
    proto::Label& message = *messages.Add();
    message.set_key(key);
    message.set_value(value);
  }
  return messages;
}

}  // namespace caldera
