#include "api/route.h"

#include <algorithm>
#include <array>

namespace caldera::api {
namespace {

std::optional<std::string> get_variable_name(const std::string& segment) {
  return segment.starts_with('{') ? std::optional(segment.substr(1, segment.size() - 2))
                                  : std::nullopt;
}

// Returns a discarded value if `text` is invalid, or has a member that nests further values.
// Copying a value is recursive, so unlimited nesting could overflow the stack.
Json parse_flat_json(std::string_view text) {
  bool is_nested = false;
  const auto filter_value = [&](int depth, Json::parse_event_t event, const Json& /*value*/) {
    is_nested |= depth > 1 && (event == Json::parse_event_t::object_start ||
                               event == Json::parse_event_t::array_start);
    return !is_nested;
  };
  Json document = Json::parse(text, filter_value, /*allow_exceptions=*/false);
  return is_nested ? Json(Json::value_t::discarded) : std::move(document);
}

bool has_type(const Json& value, ParameterType type) {
  if (type == ParameterType::kStringList) {
    return value.is_array() && std::ranges::all_of(value, &Json::is_string);
  }
  if (type == ParameterType::kStringMap) {
    return value.is_object() && std::ranges::all_of(value, &Json::is_string);
  }
  return type == ParameterType::kString    ? value.is_string()
         : type == ParameterType::kInteger ? value.is_number_unsigned()
                                           : value.is_boolean();
}

// Returns the words that precede the name of `type` in a message.
std::string_view get_type_qualifier(ParameterType type) {
  constexpr std::array kQualifiers{"a", "a non-negative", "a", "a string", "a string-valued"};
  return kQualifiers.at(std::to_underlying(type));
}

Result<Json> collect_values(const Route& route, const RequestTarget& target,
                            std::string_view body) {
  if (route.is_read_only()) {
    return Json(target.query);
  }
  if (!target.query.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "{} takes no query parameter, but got {:?}",
                      route.method, target.query.begin()->first);
  }
  Json values = parse_flat_json(body.empty() ? "{}" : body);
  if (!values.is_object()) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "the body is not a JSON object of strings, numbers, booleans, lists and maps");
  }
  return values;
}

}  // namespace

std::string_view format_parameter_type(ParameterType type) {
  constexpr std::array kNames{"string", "integer", "boolean", "array", "object"};
  return kNames.at(std::to_underlying(type));
}

std::vector<std::string> Route::get_path_variables() const {
  const RequestTarget pattern = parse_request_target(path).value();
  std::vector<std::string> names;
  for (const std::string& segment : pattern.segments) {
    if (const auto name = get_variable_name(segment)) {
      names.push_back(*name);
    }
  }
  return names;
}

std::optional<Json> Route::match_path(const RequestTarget& target) const {
  const RequestTarget pattern = parse_request_target(path).value();
  if (pattern.segments.size() != target.segments.size()) {
    return std::nullopt;
  }
  Json variables = Json::object();
  for (size_t index = 0; index < pattern.segments.size(); ++index) {
    if (const auto name = get_variable_name(pattern.segments[index])) {
      variables[*name] = target.segments[index];
    } else if (pattern.segments[index] != target.segments[index]) {
      return std::nullopt;
    }
  }
  return variables;
}

Status Route::read_parameters(const RequestTarget& target, std::string_view body,
                              Json& arguments) const {
  ASSIGN_OR_RETURN(const Json values, collect_values(*this, target, body));
  for (const auto& [name, value] : values.items()) {
    const auto parameter = std::ranges::find(parameters, name, &Parameter::name);
    if (parameter == parameters.end()) {
      return make_error(ErrorCode::kInvalidArgument, "unknown parameter {:?}", name);
    }
    const bool needs_parsing = is_read_only() && parameter->type != ParameterType::kString;
    arguments[name] = needs_parsing ? parse_flat_json(value.get<std::string>()) : value;
    if (!has_type(arguments[name], parameter->type)) {
      return make_error(ErrorCode::kInvalidArgument, "parameter {:?} is {}, expected {} {}", name,
                        value.dump(-1, ' ', false, Json::error_handler_t::replace),
                        get_type_qualifier(parameter->type),
                        format_parameter_type(parameter->type));
    }
  }
  for (const Parameter& parameter : parameters) {
    if (parameter.is_required && !arguments.contains(parameter.name)) {
      return make_error(ErrorCode::kInvalidArgument, "parameter {:?} is missing", parameter.name);
    }
  }
  return {};
}

}  // namespace caldera::api
