#include "nbd/refusal.h"

#include "nbd/client.h"

namespace caldera::nbd {
namespace {

constexpr std::string_view kTagPrefix = " [cluster ";
constexpr size_t kTagLength = 8;

}  // namespace

std::string append_cluster_tag(std::string_view message, std::string_view cluster_tag) {
  return fmt::format("{}{}{}]", message, kTagPrefix, cluster_tag);
}

std::string extract_cluster_tag(std::string_view serial) {
  return std::string(serial.size() < kTagLength ? "" : serial.substr(0, kTagLength));
}

RefusalSource classify_refusal(const Error& error, std::string_view cluster_tag) {
  if (error.detail != kRefusedByPolicy) {
    return RefusalSource::kNone;
  }
  const size_t index = error.message.rfind(kTagPrefix);
  if (cluster_tag.empty() || index == std::string::npos) {
    return RefusalSource::kUnknown;
  }
  return error.message.substr(index + kTagPrefix.size(), kTagLength) == cluster_tag
             ? RefusalSource::kOwnCluster
             : RefusalSource::kOtherCluster;
}

}  // namespace caldera::nbd
