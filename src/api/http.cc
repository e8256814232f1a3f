#include "api/http.h"

#include <algorithm>
#include <boost/algorithm/string/split.hpp>

#include "api/json_text.h"
#include "base/percent_encoding.h"
#include "protocol/request_id.h"

namespace caldera::api {
namespace {

std::vector<std::string> split_text(std::string_view text, char separator) {
  std::vector<std::string> parts;
  return boost::split(parts, text, std::bind_front(std::equal_to(), separator));
}

Status add_query_parameter(std::string text, RequestTarget& target) {
  std::ranges::replace(text, '+', ' ');  // As in application/x-www-form-urlencoded.
  const size_t separator = text.find('=');
  if (separator == std::string_view::npos) {
    return make_error(ErrorCode::kInvalidArgument, "query parameter {:?} has no value", text);
  }
  ASSIGN_OR_RETURN(const std::string name, decode_percent_encoding(text.substr(0, separator)));
  ASSIGN_OR_RETURN(const std::string value, decode_percent_encoding(text.substr(separator + 1)));
  if (!target.query.emplace(name, value).second) {
    return make_error(ErrorCode::kInvalidArgument, "query parameter {:?} occurs twice", name);
  }
  return {};
}

}  // namespace

HttpResponse make_error_response(HttpStatus status, std::string_view code,
                                 std::string_view message) {
  return {.status = status,
          .content_type = std::string(kJsonContentType),
          .body = format_json({{"error", {{"code", code}, {"message", message}}}})};
}

HttpResponse make_error_response(const Error& error) {
  switch (error.code) {
    case ErrorCode::kInvalidArgument:
      return make_error_response(HttpStatus::kBadRequest, "invalid_argument", error.message);
    case ErrorCode::kNotFound:
      return make_error_response(HttpStatus::kNotFound, "not_found", error.message);
    case ErrorCode::kAlreadyExists:
      return make_error_response(HttpStatus::kConflict, "already_exists", error.message);
    case ErrorCode::kConflict:
      return make_error_response(HttpStatus::kConflict, "conflict", error.message);
    case kRequestExpired:
      return make_error_response(HttpStatus::kGone, "outcome_unknown", error.message);
    case ErrorCode::kNoSpace:
      return make_error_response(HttpStatus::kInsufficientStorage, "no_space", error.message);
    case ErrorCode::kBusy:
    case ErrorCode::kNotLeader:
    case ErrorCode::kOverloaded:
    case ErrorCode::kTimeout:
    case ErrorCode::kUnavailable:
      return make_error_response(HttpStatus::kUnavailable, "unavailable", error.message);
    default:
      return make_error_response(HttpStatus::kInternalError, "internal", error.message);
  }
}

Result<RequestTarget> parse_request_target(std::string_view text) {
  if (!text.starts_with('/')) {
    return make_error(ErrorCode::kInvalidArgument, "path {:?} does not start with '/'", text);
  }
  const size_t path_length = std::min(text.find('?'), text.size());
  RequestTarget target;
  for (const std::string& segment : split_text(text.substr(1, path_length - 1), '/')) {
    ASSIGN_OR_RETURN(target.segments.emplace_back(), decode_percent_encoding(segment));
  }
  if (path_length + 1 < text.size()) {
    for (const std::string& parameter : split_text(text.substr(path_length + 1), '&')) {
      RETURN_IF_ERROR(add_query_parameter(parameter, target));
    }
  }
  return target;
}

}  // namespace caldera::api
