#pragma once

#include <filesystem>

#include "api/route.h"
#include "api/tokens.h"
#include "management/nodes.h"
#include "runtime/semaphore.h"

namespace caldera::api {

struct ServiceOptions {
  std::vector<Address> metadata_addresses;
  Tokens tokens;
  std::filesystem::path audit_log_path;
  Duration operation_timeout = 30s;
  // Bounds the memory of listings. Further requests wait, within their operation_timeout.
  uint32_t max_operation_count = 16;
};

// Answers the requests of docs/api.md, as an ordinary client of the cluster. It blocks its thread
// to write the audit log, so it must not share an event loop with a role.
class Service {
 public:
  Service(Runtime runtime, ServiceOptions options);

  Task<HttpResponse> handle_request(const HttpRequest& request);

 private:
  Task<Result<std::optional<Grant>>> authenticate_request(const HttpRequest& request);
  Task<HttpResponse> dispatch_audited_request(const HttpRequest& request, const Grant& grant);
  Task<HttpResponse> dispatch_request(const HttpRequest& request, const Grant& grant);
  Task<HttpResponse> run_operation(const Route& route, const Json& arguments,
                                   std::optional<std::string> idempotency_key,
                                   std::string key_scope);
  Task<Result<Json>> run_handler(const Route& route, const Json& arguments,
                                 management::Context context);

  ServiceOptions options_;
  ClusterClient cluster_;
  std::vector<management::NodeInfo> last_nodes_;
  Semaphore operation_slots_;
  Semaphore token_lookup_slots_;  // Bounds what clients without a valid token cost the cluster.
  Semaphore snapshot_listing_lock_{1};  // One such listing can take hundreds of MiB.
  Instant next_refusal_log_time_ = Instant::min();
};

}  // namespace caldera::api
