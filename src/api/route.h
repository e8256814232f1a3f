// The declaration of an API operation. It drives dispatch, validation and the OpenAPI document.
#pragma once

#include <optional>
#include <string_view>
#include <vector>

#include "api/http.h"
#include "api/json_text.h"
#include "management/context.h"

namespace caldera::api {

// An integer is not negative.
enum class ParameterType { kString, kInteger, kBoolean, kStringList, kStringMap };

// Returns the name of `type` in JSON Schema.
std::string_view format_parameter_type(ParameterType type);

// A query parameter of a GET request, or a member of the JSON body of any other.
struct Parameter {
  std::string_view name;
  ParameterType type;
  bool is_required;
  std::string_view description;
};

// Without it, a creation answers 204, as in release 0.3.0.
inline constexpr Parameter kReturnObject{"return_object", ParameterType::kBoolean, false,
                                         "Answers 200 with the new object, unless it is gone"};

// The schema of a response that is text, in the Prometheus exposition format.
inline constexpr std::string_view kMetricsSchema = "Metrics";
inline constexpr std::string_view kMetricsContentType = "text/plain; version=0.0.4";

struct Route {
  std::string_view method;  // Only GET changes nothing.
  std::string_view path;    // A segment "{NAME}" matches any text, and becomes the argument NAME.
  std::string_view operation_id;
  std::string_view summary;
  std::vector<Parameter> parameters;
  std::string_view response_schema;  // A key of assets/schemas.json, or empty for no content.

  // `arguments` is an object with the path variables and the validated parameters. A null
  // result is answered with 204.
  Task<Result<Json>> (*handler)(management::Context context, const Json& arguments);

  // The handler holds a row for every snapshot of the cluster, unless it has the argument "volume".
  bool loads_all_snapshots = false;

  bool is_read_only() const { return method == "GET"; }
  std::vector<std::string> get_path_variables() const;

  // Returns the path variables as an object, or nullopt if the path of `target` differs.
  std::optional<Json> match_path(const RequestTarget& target) const;

  // Adds the parameters to `arguments`. kInvalidArgument: one is unknown, missing or mistyped.
  Status read_parameters(const RequestTarget& target, std::string_view body, Json& arguments) const;
};

}  // namespace caldera::api
