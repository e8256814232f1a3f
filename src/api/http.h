// HTTP/1.1 messages, without their transport.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"

namespace caldera::api {

enum class HttpStatus : uint16_t {
  kOk = 200,
  kNoContent = 204,
  kBadRequest = 400,
  kUnauthorized = 401,
  kForbidden = 403,
  kNotFound = 404,
  kMethodNotAllowed = 405,
  kConflict = 409,
  kGone = 410,
  kContentTooLarge = 413,
  kHeaderTooLarge = 431,
  kInternalError = 500,
  kUnavailable = 503,
  kInsufficientStorage = 507,
};

struct HttpRequest {
  std::string method;
  std::string target;                          // The path and the query.
  std::string authorization;                   // The value of that header.
  std::optional<std::string> idempotency_key;  // The value of the header Idempotency-Key.
  std::string body;
  std::string peer;
  // Until the handler calls it, a full server may cancel the handler and close the connection.
  std::function<void()> mark_authenticated = [] {};
};

struct HttpResponse {
  HttpStatus status = HttpStatus::kOk;
  std::string content_type;  // Empty if there is no body.
  std::string body;
  std::map<std::string, std::string> headers;
};

// The body is {"error": {"code", "message"}}.
HttpResponse make_error_response(HttpStatus status, std::string_view code,
                                 std::string_view message);
HttpResponse make_error_response(const Error& error);

struct RequestTarget {
  std::vector<std::string> segments;  // "/v1/volumes" has the segments "v1" and "volumes".
  std::map<std::string, std::string> query;
};

// Decodes percent-encoding. Fails with kInvalidArgument.
Result<RequestTarget> parse_request_target(std::string_view text);

}  // namespace caldera::api
