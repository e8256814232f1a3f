#pragma once

#include <functional>
#include <memory>

#include "api/http.h"
#include "base/units.h"
#include "runtime/clock.h"
#include "runtime/network.h"

namespace caldera::api {

struct HttpLimits {
  size_t max_connection_count = 1024;  // See AcceptLimit.
  uint32_t max_header_size = 8 * kKiB;
  uint32_t max_body_size = 16 * kKiB;
  Duration request_timeout = 10s;  // To receive a whole request. Includes idle time before it.
  Duration response_timeout = 30s;
};

using HttpHandler = std::function<Task<HttpResponse>(const HttpRequest&)>;

// Serves HTTP/1.1 until it is cancelled. If a client leaves, the handler of its GET is cancelled,
// and any other runs to completion.
Task<> serve_http(std::unique_ptr<Listener> listener, HttpHandler handler, HttpLimits limits = {});

}  // namespace caldera::api
