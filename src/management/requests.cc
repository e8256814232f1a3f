#include "management/requests.h"

namespace caldera::management {

std::string generate_request_id(Context context) {
  std::array<std::byte, 16> bytes{};
  context.cluster.get_runtime().random.generate_secret(bytes);
  return std::string(to_string_view(bytes));
}

std::string assign_request_id(Context context, ShardId shard, uint16_t method_id) {
  if (context.attempt == nullptr) {
    return generate_request_id(context);
  }
  return fmt::format("{}/{}/{}", context.attempt->request_id_prefix, method_id,
                     context.attempt->request_counts[{shard, method_id}]++);
}

}  // namespace caldera::management
