#include "management/requests.h"

namespace caldera::management {

std::string generate_request_id(Context context) {
  std::array<std::byte, 16> bytes{};
  context.cluster.get_runtime().random.generate_secret(bytes);
  return std::string(to_string_view(bytes));
}

Task<Status> run_all(std::vector<Task<Status>> tasks) {
  for (const Status& status : co_await wait_for_all(std::move(tasks))) {
    CO_RETURN_IF_ERROR(status);
  }
  co_return Status();
}

}  // namespace caldera::management
